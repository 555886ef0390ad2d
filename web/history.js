// The queries that each user has run in this browser, until somebody signs out.

const PREFIX = 'history';
const MOST_KEPT = 50;
/** A browser's storage is small, and refuses what does not fit. */
const LONGEST_KEPT = 20_000;

export const historyOf = (user) => JSON.parse(localStorage.getItem(`${PREFIX}:${user}`) ?? '[]');

export function remember(user, sql) {
  if (sql.length > LONGEST_KEPT) return;
  const queries = [sql, ...historyOf(user).filter((old) => old !== sql)];
  localStorage.setItem(`${PREFIX}:${user}`, JSON.stringify(queries.slice(0, MOST_KEPT)));
}

export function forgetHistory() {
  for (const storage of [localStorage, sessionStorage]) {
    for (const key of Object.keys(storage)) if (key.startsWith(PREFIX)) storage.removeItem(key);
  }
}

/** A query that has not reached its exact answer, its last update, and the milliseconds that it has run for. */
export const stoppedOf = (user) => JSON.parse(sessionStorage.getItem(`${PREFIX}-stopped:${user}`));

/** Of an estimate that is too large for the storage, the first rows are kept. Carrying on brings the others back. */
export function keepStopped(user, stopped) {
  const key = `${PREFIX}-stopped:${user}`;
  sessionStorage.removeItem(key);
  for (let rows = stopped?.last.rows.length ?? 0; rows > 0; rows >>= 1) {
    try {
      const last = { ...stopped.last, rows: stopped.last.rows.slice(0, rows) };
      return sessionStorage.setItem(key, JSON.stringify({ ...stopped, last }));
    } catch (error) {
      if (error.name !== 'QuotaExceededError') throw error;
    }
  }
}
