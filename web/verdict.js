// The line above the result, which says how far it can be trusted, and the progress of each input.

import { mayBeChange } from './api.js';
import { count, isBounded, isEstimate, percent, seconds } from './digits.js';
import { byId, element, visible } from './dom.js';
import { MAX_ROWS } from './grid.js';
import { msToExact } from './pace.js';

export function announce(look, word, detail, notice, inputs = {}) {
  byId('verdict').dataset.state = look;
  // A screen reader speaks this whenever it is set.
  if (byId('state').textContent !== word) byId('state').textContent = word;
  byId('detail').textContent = detail;
  Object.assign(byId('notice'), { hidden: !notice, textContent: notice ?? '' });
  byId('inputs').replaceChildren(
    ...Object.entries(inputs).map(([alias, value]) =>
      element('label', {}, alias, element('progress', { value }), percent(value)),
    ),
  );
}

export function drawVerdict(trail, query) {
  const update = trail.last;
  const [look, word, ...details] = judge(update, msToExact(trail.moments), query);
  const widening = trail.isPicked() && "sorting by an estimate has widened the rows' bounds beyond that";
  // A query carries on with the snapshot that it began with, however long it has stood still.
  const asOf =
    update.isCarriedOn && `of the data as it was at ${new Date(update.askedAt).toLocaleString()}; run it again for later changes`;
  announce(
    look,
    word,
    [`after ${seconds(trail.moments.at(-1).ms)}`, ...details, widening, asOf].filter(Boolean).join(' · '),
    trail.trouble ?? update.notice,
    update.inputs,
  );
}

/** An update may have been on its way when the focus changed, so this goes by the rows themselves. */
function errorOf({ column, values }, deciding, { columns, rows }) {
  const at = columns.findIndex(({ name }) => name === column);
  const decides = ({ name }) => !deciding.length || deciding.some((it) => it.toLowerCase() === name.toLowerCase());
  const isJudged = (cell, place) => isEstimate(cell) && decides(columns[place]);
  const cells = rows.filter((row) => values.includes(`${row[at]}`)).flatMap((row) => row.filter(isJudged));
  const relative = ({ value, low, high }) => (low === high ? 0 : (high - low) / 2 / Math.abs(value));
  const worst = cells.reduce((worst, cell) => Math.max(worst, isBounded(cell) ? relative(cell) : Infinity), -Infinity);
  return Number.isFinite(worst) ? worst : null;
}

/** What a stop has shown of each value, if a relative error does not tell that. */
function ruleOf(until) {
  const spelled = (rule) =>
    rule === 'sign' ? 'sure of their signs' : `within ${rule.startsWith('±') ? rule : `±${Number((100 * rule).toPrecision(6))}%`}`;
  return typeof until === 'string' ? until.split(', ').map(spelled).join(' or ') : null;
}

function judge(update, msToExact, { sql }) {
  const [{ state, rows, groups, unreachable }, { until, focus, largest, share, columns }] = [update, update.judged];
  const error = focus ? errorOf(focus, columns, update) : update.relative_error;
  const bySize = { 20: 'largest groups', all: 'groups seen so far' }[largest] ?? `${largest} largest groups`;
  const byShare = share ? `closest ${share * 100}% of the ${bySize}` : bySize;
  const groupsJudged = focus ? visible(`${focus.column} ${focus.values}`) : byShare;
  const inColumns = columns.length ? visible(` in ${columns.join(', ')}`) : '';
  const rule = state === 'stopped' && ruleOf(until);
  const closeness = rule || (error !== null && `within ±${(Math.ceil(error * 1e4) / 100).toFixed(2)}%`);
  const bounds = closeness
    ? `${groupsJudged} ${closeness}${inColumns}, at 95% confidence`
    : `no bounds on ${focus ? '' : 'the '}${groupsJudged}`;
  const shown = groups > rows.length && `${rows.length.toLocaleString('en-US')} of ${count(groups, 'group')}`;
  const left = msToExact !== null && `exact in about ${Math.ceil(msToExact / 1000)} s`;
  switch (state) {
    case 'exact':
      return [
        'exact',
        'Exact',
        count(rows.length, 'row'),
        rows.length > MAX_ROWS && `export to see past ${count(MAX_ROWS, 'row')}`,
      ];
    case 'waiting':
      return [
        'waiting',
        'Waiting for a machine',
        update.disconnected
          ? 'the coordinator does not answer; the query will carry on when it does'
          : `no copy of ${count(unreachable.length, 'partition')} answers, so the bounds are held`,
      ];
    case 'running':
      if (mayBeChange(sql, update)) return ['thin', 'Running'];
      if (update.notice && !rows.length) return ['thin', 'Running', 'no rows until it is exact', left];
      return error === null
        ? ['thin', 'Not enough data yet', shown, left]
        : ['estimate', 'Estimating', bounds, shown, left];
    default:
      if (mayBeChange(sql, update)) return ['thin', 'Cancelled', 'nothing was changed'];
      return [
        closeness ? 'estimate' : 'thin',
        { stopped: 'Estimate', interrupted: 'Interrupted', cancelled: 'Cancelled' }[state],
        'not exact',
        bounds,
        shown,
      ];
  }
}
