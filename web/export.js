// The rows that are shown, as CSV. An estimated column is followed by its bounds. The file's name says whether it is
// exact, and whether it is only part of the result.

import { isEstimate, isNumeric } from './digits.js';
import { element } from './dom.js';

/** A spreadsheet would run text that looks like a formula. */
const text = (value) => `"${value.replace(/^[=+\-@\t\r]/, "'$&").replaceAll('"', '""')}"`;

export function download({ last: { columns, state, groups, rows: sent }, rows }) {
  const all = state === 'exact' ? sent.length : Math.max(groups, sent.length);
  const part = rows.length < all ? `-${rows.length}-of-${all}-rows` : '';
  const names = columns.flatMap(({ name }, at) =>
    isEstimate(rows[0]?.[at] ?? null) ? [name, `${name}_low`, `${name}_high`] : name,
  );
  const fields = (cell, at) => {
    if (isEstimate(cell)) return [cell.value, cell.low, cell.high];
    return typeof cell === 'string' && !isNumeric(columns[at]) ? text(cell) : cell;
  };
  const lines = [names.map(text), ...rows.map((row) => row.flatMap(fields))].map(
    (line) => `${line.join(',')}\n`,
  );
  const href = URL.createObjectURL(new Blob(lines, { type: 'text/csv' }));
  element('a', { href, download: `ballpark-${state === 'exact' ? 'exact' : 'estimate'}${part}.csv` }).click();
  URL.revokeObjectURL(href);
}
