// A result as CSV. An estimated column is followed by its bounds, and the file's name says which it is.

import { isEstimate, isNumeric } from './digits.js';
import { element } from './dom.js';

/** A spreadsheet would run text that looks like a formula. */
const text = (value) => `"${value.replace(/^[=+\-@\t\r]/, "'$&").replaceAll('"', '""')}"`;

export function download({ columns, rows, state }) {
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
  element('a', { href, download: `ballpark-${state === 'exact' ? 'exact' : 'estimate'}.csv` }).click();
  URL.revokeObjectURL(href);
}
