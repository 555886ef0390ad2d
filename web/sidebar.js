// The tables, examples made up from their columns, and the user's history of queries.

import { compact } from './digits.js';
import { byId, element } from './dom.js';
import { historyOf } from './history.js';

const quoted = (name) => (/^[a-z_][a-z0-9_]*$/.test(name) ? name : `"${name.replaceAll('"', '""')}"`);

/** Only `private` is known here to be a schema. In quotes, any other name with a dot finds its table either way. */
const tableInSql = (name) => (name.startsWith('private.') ? `private.${quoted(name.slice('private.'.length))}` : quoted(name));

export function drawSidebar(tables, views, editor, user) {
  const offer = ([label, sql]) =>
    element(
      'button',
      {
        title: sql,
        onclick: () => {
          editor.text = sql;
        },
      },
      label,
    );
  const open = new Set([...byId('tables').querySelectorAll('details[open]')].map((details) => details.title));
  byId('tables').replaceChildren(
    ...tables.map((table) =>
      element(
        'details',
        { title: table.name, open: open.has(table.name) },
        element('summary', {}, element('small', {}, compact(table.rows)), table.name),
        ...table.columns.map(({ name, type }) =>
          element(
            'button',
            { onclick: () => editor.insert(quoted(name)) },
            element('small', {}, name === table.shard_key ? `shard key · ${type}` : type),
            name,
          ),
        ),
      ),
    ),
    ...views.map((name) =>
      element('button', { onclick: () => editor.insert(quoted(name)) }, element('small', {}, 'view'), name),
    ),
  );
  if (!tables.length && !views.length) byId('tables').append('None yet. Add one with ballpark load.');
  byId('examples').replaceChildren(...examples(tables).map(offer));
  byId('history').replaceChildren(...historyOf(user).map((sql) => offer([sql, sql])));
}

/** For the largest tables: a join on their shard key, a grouping, and a course over time. */
function examples(tables) {
  const largest = tables.toSorted((a, b) => b.rows - a.rows).slice(0, 3);
  const column = (table, type) => table.columns.find((one) => type.test(one.type))?.name;
  return largest.flatMap((table, rank) => {
    const [measure, label, time, from] = [
      column(table, /DECIMAL|DOUBLE/),
      column(table, /VARCHAR/),
      table.time_column,
      tableInSql(table.name),
    ];
    if (!measure) return [[`Rows in ${table.name}`, `SELECT COUNT(*) AS n\nFROM ${from}`]];
    const partner = largest
      .slice(rank + 1)
      .find((other) => other.shard_key && other.shard_key === table.shard_key && column(other, /VARCHAR/));
    const [amount, made] = [quoted(measure), []];
    if (partner) {
      const [key, by] = [quoted(table.shard_key), column(partner, /VARCHAR/)];
      made.push([
        `Average ${measure} by ${by}, joined`,
        `SELECT b.${quoted(by)}, AVG(a.${amount}) AS average\nFROM ${from} a\nJOIN ${tableInSql(partner.name)} b ON b.${key} = a.${key}\nGROUP BY 1`,
      ]);
    }
    if (label)
      made.push([
        `Average ${measure} by ${label}`,
        `SELECT ${quoted(label)}, AVG(${amount}) AS average, COUNT(*) AS n\nFROM ${from}\nGROUP BY 1`,
      ]);
    if (time)
      made.push([
        `Total ${measure} by month`,
        `SELECT CAST(date_trunc('month', ${quoted(time)}) AS DATE) AS month, SUM(${amount}) AS total\nFROM ${from}\nGROUP BY 1\nORDER BY 1`,
      ]);
    return made;
  });
}
