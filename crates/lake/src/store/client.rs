//! The HTTP client for stores. It has the settings of their own, but follows no redirect, since one can lead to any place.

use std::time::Duration;

use object_store::{ClientConfigKey as Key, ClientOptions};
use reqwest::redirect::Policy;
use reqwest::{Certificate, Client, NoProxy, Proxy};

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// For how long a request may take, if that is limited.
pub fn time_limit(options: &ClientOptions) -> Option<Duration> {
    humantime::parse_duration(&options.get_config_value(&Key::Timeout)?).ok()
}

pub fn following_no_redirect(options: &ClientOptions) -> Result<Client, Failure> {
    let text = |key| options.get_config_value(&key);
    let is_on = |key| {
        text(key).is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&it.to_lowercase().as_str()))
    };
    let duration = |key| -> Result<Option<Duration>, Failure> {
        Ok(text(key).map(|it| humantime::parse_duration(&it)).transpose()?)
    };
    // Compression would hide the size of an object.
    let mut builder = Client::builder()
        .redirect(Policy::none())
        .no_gzip()
        .no_brotli()
        .no_zstd()
        .no_deflate()
        .user_agent(text(Key::UserAgent).unwrap_or("ballpark".into()))
        .https_only(!is_on(Key::AllowHttp))
        .danger_accept_invalid_certs(is_on(Key::AllowInvalidCertificates))
        .http2_keep_alive_interval(duration(Key::Http2KeepAliveInterval)?)
        .http2_keep_alive_while_idle(is_on(Key::Http2KeepAliveWhileIdle))
        .http2_max_frame_size(text(Key::Http2MaxFrameSize).map(|it| it.parse::<u32>()).transpose()?);
    type Setter = fn(reqwest::ClientBuilder, Duration) -> reqwest::ClientBuilder;
    let limits: [(_, Setter); 4] = [
        (Key::Timeout, |builder, limit| builder.timeout(limit)),
        (Key::ConnectTimeout, |builder, limit| builder.connect_timeout(limit)),
        (Key::PoolIdleTimeout, |builder, limit| builder.pool_idle_timeout(limit)),
        (Key::Http2KeepAliveTimeout, |builder, limit| builder.http2_keep_alive_timeout(limit)),
    ];
    for (key, set) in limits {
        builder = duration(key)?.into_iter().fold(builder, set);
    }
    if let Some(most) = text(Key::PoolMaxIdlePerHost) {
        builder = builder.pool_max_idle_per_host(most.parse()?);
    }
    if is_on(Key::Http2Only) {
        builder = builder.http2_prior_knowledge();
    } else if is_on(Key::Http1Only) {
        builder = builder.http1_only();
    }
    if let Some(url) = text(Key::ProxyUrl) {
        let excluded = text(Key::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
        if let Some(certificate) = text(Key::ProxyCaCertificate) {
            builder = builder.add_root_certificate(Certificate::from_pem(certificate.as_bytes())?);
        }
    }
    Ok(builder.build()?)
}
