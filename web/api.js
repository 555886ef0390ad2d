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

/** A change was sent, and nothing says whether it was committed. */
export class UnknownOutcome extends Error {
  constructor(cause) {
    super(`It may have taken effect, so look before you run it again. ${cause.message}`);
  }
}

/** Only a query has inputs, so its first update settles what its text may not. */
export const mayBeChange = (sql, last) => !PLAINLY_READS.test(sql) && !Object.keys(last?.inputs ?? {}).length;
export const isFinal = (update) => !['running', 'waiting'].includes(update.state);
export const setToken = (token) => sessionStorage.setItem('token', token);
export const token = () => sessionStorage.getItem('token');

async function request(method, path, options) {
  // No sound token is changed by this, and a header cannot hold just any character.
  const headers = { authorization: `Bearer ${`${token()}`.replace(/[^ -~]/g, '?')}` };
  const reply = await fetch(`v1/${path}`, { method, headers, ...options }).catch((error) => {
    throw error instanceof TypeError ? new Error('The coordinator cannot be reached.') : error;
  });
  if (!reply.ok) throw new Refusal((await reply.json()).error);
  return reply;
}

export const status = async (signal) => (await request('GET', 'status', { signal })).json();
export const me = async () => (await request('GET', 'me')).json();
export const offersSignIn = async () => (await fetch('sign-in/offered')).json();
export const saved = async () => (await request('GET', 'saved')).json();
export const save = (name, query) =>
  request('PUT', `saved/${encodeURIComponent(name)}`, { body: JSON.stringify(query) });
export const unsave = (name) => request('DELETE', `saved/${encodeURIComponent(name)}`);
export async function upload(table, file, flags) {
  const options = new URLSearchParams(flags);
  return (await request('POST', `tables/${encodeURIComponent(table)}/upload?${options}`, { body: file })).json();
}
export const focus = (id, groups) =>
  request('PUT', `query/${encodeURIComponent(id)}/focus`, { body: JSON.stringify(groups) });
export const cancel = (id) => request('DELETE', `query/${encodeURIComponent(id)}`);

/**
 * A query's updates, resumed if the connection breaks or falls silent. Meanwhile the last one is repeated with
 * `disconnected` set. Aborting `signal` cancels it. Given its `last` update, a query that has ended carries on.
 *
 * Each says in `judged` which target, groups and columns were being asked about when its rows came, in `askedAt` which moment of the tables
 * it is of, and in `isCarriedOn` whether that is the moment of a run that had ended.
 *
 * A change is never resumed. Closing its connection would leave open whether it was committed, so its cancel is a
 * request of its own, and its last update says which of the two came first.
 */
export async function* updates(query, signal, last) {
  let [heardAt, patience] = [undefined, SILENCE_MS];
  const moment = { askedAt: last?.askedAt ?? Date.now(), isCarriedOn: Boolean(last) };
  const isChange = () => mayBeChange(query.sql, last);
  // The browser may send a request twice. With a nonce, a change is made only once.
  if (isChange()) query = { ...query, ...(await (await request('POST', 'nonce', { signal })).json()) };
  signal.throwIfAborted();
  const connection = new AbortController();
  let cancelling;
  const sendCancel = () => {
    if (!isChange()) connection.abort();
    else if (last) {
      cancelling ??= cancel(last.query_id).catch((error) => {
        // A cancel that did not get through is sent again with the next update.
        if (error.transient !== false) cancelling = undefined;
        // If it is refused, as when the token has run out, only hanging up can stop the change.
        else if (!['committing', 'committed', 'unknown_query'].includes(error.code)) connection.abort(new Error(error.message));
      });
    }
  };
  signal.addEventListener('abort', sendCancel);
  for (;;) {
    const resume = last?.resume;
    try {
      for await (const update of attempt({ ...query, resume }, connection.signal, patience)) {
        if (update === SILENCE) {
          if (!isChange() || Date.now() - (heardAt ??= Date.now()) > OUTAGE_MS)
            throw new Error('The coordinator does not answer.');
          if (last) yield { ...last, state: 'waiting', disconnected: true };
          continue;
        }
        if (update.error) throw new Refusal(update.error);
        // While a coordinator replays, what has been shown is still the newest answer.
        const isReplay = update.resume === resume && !update.rows.length && update.state !== 'exact';
        last = isReplay
          ? { ...last, state: update.state, unreachable: update.unreachable }
          : { ...update, ...moment, judged: { until: query.until, largest: query.largest, share: query.share, columns: query.columns, focus: query.focus } };
        [heardAt, patience] = [Date.now(), isReplay ? patience : SILENCE_MS];
        yield last;
        if (isFinal(update)) return;
        if (signal.aborted) sendCancel();
      }
      throw new Error('The coordinator closed the connection.');
    } catch (error) {
      if (isChange()) throw error instanceof Refusal ? error : new UnknownOutcome(error);
      const hopeless = !heardAt || Date.now() - heardAt > OUTAGE_MS || error.transient === false;
      if (hopeless || signal.aborted) throw error;
      yield { ...last, state: 'waiting', disconnected: true };
      patience = Math.min(patience * 1.5, OUTAGE_MS / 4);
      await new Promise((wake) => setTimeout(wake, (patience / 10) * (1 + Math.random())));
    }
  }
}

const SILENCE = Symbol('silence');

/** Returns what `promise` does. Until then it yields SILENCE every `patience` milliseconds. */
async function* noticingSilence(promise, patience) {
  for (;;) {
    let timer;
    const silence = new Promise((wake) => (timer = setTimeout(wake, patience, SILENCE)));
    const result = await Promise.race([promise, silence]).finally(() => clearTimeout(timer));
    if (result !== SILENCE) return result;
    yield SILENCE;
  }
}

/** The updates and silences of one request. Each update stands alone, so of several only the last is parsed. */
async function* attempt(query, signal, patience) {
  const ended = new AbortController();
  const body = JSON.stringify({ ...query, largest: Number(query.largest) || query.largest });
  const options = { body, signal: AbortSignal.any([signal, ended.signal]) };
  try {
    const asking = request('POST', 'query', options);
    const reply = query.resume ? yield* noticingSilence(asking, patience) : await asking;
    const reader = reply.body.pipeThrough(new TextDecoderStream()).getReader();
    let partial = '';
    for (;;) {
      const { value, done } = yield* noticingSilence(reader.read(), patience);
      if (done) return;
      const lines = value.split('\n');
      lines[0] = partial + lines[0];
      partial = lines.pop();
      if (lines.length) yield JSON.parse(lines.at(-1));
    }
  } finally {
    ended.abort();
  }
}
