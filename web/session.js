// Signing in, with a token or through the cluster's OpenID Connect provider, and signing out.

import * as api from './api.js';
import { byId } from './dom.js';

/** Why the provider's sign-in failed, until it has been shown. */
let refusal = '';

export function wireSession(onSignIn) {
  byId('sign-out').onclick = () => {
    api.setToken('');
    location.reload();
  };
  byId('sign-in').onclose = () => {
    api.setToken(byId('token').value.trim());
    onSignIn();
  };
  byId('single-sign-on').onclick = () => {
    // A link that was opened is opened again afterwards.
    sessionStorage.setItem('link', location.hash);
    location.assign(`sign-in?${new URLSearchParams({ console: location.origin + location.pathname })}`);
  };
}

/** Takes a token or a refusal out of the address, where it must not stay. */
export function takeFromAddress() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (!link.has('token') && !link.has('refusal')) return;
  api.setToken(link.get('token') ?? '');
  refusal = link.get('refusal') ?? '';
  history.replaceState(null, '', location.pathname + (sessionStorage.getItem('link') ?? ''));
  sessionStorage.removeItem('link');
}

export async function askToSignIn() {
  byId('refusal').textContent = api.token()
    ? 'That token is wrong, has expired, or has been revoked.'
    : refusal;
  refusal = '';
  byId('sign-in').showModal();
  byId('single-sign-on').hidden = !(await api.offersSignIn());
}
