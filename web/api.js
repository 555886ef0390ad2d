// The coordinator's HTTP interface. The token lasts as long as the tab.

/** A live coordinator writes at least once a second. */
const SILENCE_MS = 1500;
const OUTAGE_MS = 60_000;
const PLAINLY_READS = /^\s*(select|with|show|describe|explain)\s/i;

export class Refusal extends Error {
  constructor({ code, message, transient }) {
    super(message);
    Object.assign(this, { code, transient });
  }
}

export const isFinal = (update) => !['running', 'waiting'].includes(update.state);
export const setToken = (token) => sessionStorage.setItem('token', token);
export const token = () => sessionStorage.getItem('token');

async function request(method, path, options) {
  const headers = { authorization: `Bearer ${token()}` };
  const reply = await fetch(`v1/${path}`, { method, headers, ...options });
  if (!reply.ok) throw new Refusal((await reply.json()).error);
  return reply;
}

export const status = async () => (await request('GET', 'status')).json();
export const me = async () => (await request('GET', 'me')).json();
export const offersSignIn = async () => (await fetch('sign-in/offered')).json();
export const saved = async () => (await request('GET', 'saved')).json();
export const save = (name, query) =>
  request('PUT', `saved/${encodeURIComponent(name)}`, { body: JSON.stringify(query) });
export const unsave = (name) => request('DELETE', `saved/${encodeURIComponent(name)}`);
export const focus = (id, groups) =>
  request('PUT', `query/${encodeURIComponent(id)}/focus`, { body: JSON.stringify(groups) });
export const cancel = (id) => request('DELETE', `query/${encodeURIComponent(id)}`);

/**
 * A query's updates, resumed if the connection breaks or falls silent. Meanwhile the last one is repeated with
 * `disconnected` set. Aborting `signal` cancels it. Given its `last` update, a query that has ended carries on.
 */
export async function* updates(query, signal, last) {
  let [heardAt, patience] = [undefined, SILENCE_MS];
  // The browser may send a request twice. With a nonce, a change is made only once.
  if (!PLAINLY_READS.test(query.sql)) query = { ...query, ...(await (await request('POST', 'nonce', { signal })).json()) };
  for (;;) {
    const resume = last?.resume;
    try {
      for await (const update of attempt({ ...query, resume }, signal, patience)) {
        if (update.error) throw new Refusal(update.error);
        // While a coordinator replays, what has been shown is still the newest answer.
        const isReplay = update.resume === resume && !update.rows.length && update.state !== 'exact';
        last = isReplay ? { ...last, state: update.state, unreachable: update.unreachable } : update;
        [heardAt, patience] = [Date.now(), isReplay ? patience : SILENCE_MS];
        yield last;
        if (isFinal(update)) return;
      }
      throw new Error('The coordinator closed the connection.');
    } catch (error) {
      const hopeless = !heardAt || Date.now() - heardAt > OUTAGE_MS || error.transient === false;
      if (hopeless || signal.aborted) throw error;
      yield { ...last, state: 'waiting', disconnected: true };
      patience = Math.min(patience * 1.5, OUTAGE_MS / 4);
      await new Promise((wake) => setTimeout(wake, (patience / 10) * (1 + Math.random())));
    }
  }
}

/** Each update stands alone, so of those that arrive together only the last is parsed. */
async function* attempt(query, signal, patience) {
  const silence = new AbortController();
  const options = { body: JSON.stringify(query), signal: AbortSignal.any([signal, silence.signal]) };
  const listen = async (reading) => {
    const timer = setTimeout(() => silence.abort(new Error('The coordinator does not answer.')), patience);
    return reading.finally(() => clearTimeout(timer));
  };
  const asking = request('POST', 'query', options);
  const reader = (await (query.resume ? listen(asking) : asking)).body
    .pipeThrough(new TextDecoderStream())
    .getReader();
  let partial = '';
  for (;;) {
    const { value, done } = await listen(reader.read());
    if (done) return;
    const lines = value.split('\n');
    lines[0] = partial + lines[0];
    partial = lines.pop();
    if (lines.length) yield JSON.parse(lines.at(-1));
  }
}
