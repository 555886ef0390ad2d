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
  for (const key of Object.keys(localStorage)) if (key.startsWith(PREFIX)) localStorage.removeItem(key);
}
