// Signing in, with a token or through the cluster's OpenID Connect provider, and signing out.

import * as api from './api.js';
import { byId } from './dom.js';
import { forgetDraft } from './draft.js';
import { forgetHistory } from './history.js';

/** Why the provider's sign-in failed, until it has been shown. */
let refusal = '';

const signOuts = () => Number(sessionStorage.getItem('signOuts'));

/** A page cannot erase what Back returns to. So each address is stamped, and loses its link if a sign-out came since. */
export function expireLink() {
  const isStale = history.state && history.state.signOuts < signOuts();
  history.replaceState({ signOuts: signOuts() }, '', isStale ? location.pathname : location.href);
}

export function wireSession(onSignIn) {
  // Back can also bring a whole page out of the browser's cache, with its editor and its result.
  const signOutsAtLoad = signOuts();
  addEventListener('pageshow', () => signOuts() !== signOutsAtLoad && location.reload());
  byId('sign-out').onclick = () => {
    api.setToken('');
    forgetHistory();
    forgetDraft();
    sessionStorage.setItem('signOuts', signOuts() + 1);
    // A link that was copied has left its SQL in the address.
    history.replaceState(null, '', location.pathname);
    location.reload();
  };
  byId('sign-in').onclose = () => {
    // A mail or a chat adds quotes and invisible characters, which no token has.
    api.setToken(byId('token').value.replace(/[\s\p{Cf}\p{Quotation_Mark}]/gu, ''));
    sessionStorage.removeItem('link');
    onSignIn();
  };
  byId('single-sign-on').onclick = () => {
    // A link that was opened is opened again afterwards.
    sessionStorage.setItem('link', location.hash);
    const asked = new URLSearchParams({ console: location.origin + location.pathname, split: true });
    location.assign(`sign-in?${asked}`);
  };
}

const SWAP =
  'This link would sign you in as somebody else, who could then see what you run and save. Follow it?';

/** The browser's history keeps the address. So a session's signature comes in a cookie, which is good once. */
function signedSession(link) {
  const start = `${link.get('signature_in')}=`;
  const cookie = document.cookie.split('; ').find((it) => it.startsWith(start));
  if (!cookie || !start.startsWith('ballpark_sign_in_')) return '';
  document.cookie = `${start}; Max-Age=0`;
  return `${link.get('token')}.${cookie.slice(start.length)}`;
}

/** Takes a token or a refusal out of the address, where it must not stay. Anybody can write such an address. */
export function takeFromAddress() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (!link.has('token') && !link.has('refusal')) return;
  const token = link.has('signature_in') ? signedSession(link) : (link.get('token') ?? '');
  const isBackFromProvider = sessionStorage.getItem('link') !== null;
  if (isBackFromProvider) refusal = link.get('refusal') ?? '';
  if (isBackFromProvider || !api.token() || (token && (token === api.token() || confirm(SWAP)))) {
    api.setToken(token);
  }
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
