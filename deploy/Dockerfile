# One image for every kind of node. From the repository's root:
#   docker build -f deploy/Dockerfile -t ballpark .

FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends protobuf-compiler libprotobuf-dev
WORKDIR /source
COPY . .
RUN cargo build --release --workspace --locked

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 ballpark \
    && install -d -o ballpark /data
COPY --from=build /source/target/release/ballpark /usr/local/bin/
USER 10001
ENV BALLPARK_DATA_DIR=/data BALLPARK_CREDENTIALS=/credentials
VOLUME /data
ENTRYPOINT ["ballpark"]
