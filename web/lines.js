// Lines in bands over a date: one for each value of the other keys, and the largest first if there are too many.

import { count, isEstimate } from './digits.js';
import { axis, valueAxis } from './plot.js';
import { MOST_SERIES, byName, legendEntry, lookOf, seriesOf, span } from './series.js';
import { asPicked } from './trail.js';
import { uPlot } from './vendor/libraries.js';

const NAMED_OF_THE_REST = 50;

/** `turnTo` is told how many pages there are, and says which to draw. */
export function lines(rows, time, others, measure, turnTo) {
  const moment = (row) => Date.parse(row[time].length > 10 ? `${row[time]}Z` : row[time]) / 1000;
  const dated = rows.filter((row) => row[time] !== null && Number.isFinite(moment(row)));
  const size = (rows) => rows.reduce((sum, row) => sum + Math.abs(span(row[measure])[2]), 0);
  const all = seriesOf(dated, others)
    .map((line) => ({ ...line, size: size(line.rows) }))
    .sort((a, b) => b.size - a.size || byName(a.name, b.name));
  const first = MOST_SERIES * turnTo(Math.ceil(all.length / MOST_SERIES));
  const shown = all.slice(first, first + MOST_SERIES).sort((a, b) => byName(a.name, b.name));
  const isPicked = shown.length < all.length && isEstimate(dated[0][measure]);

  const moments = [...new Set(dated.map(moment))].sort((a, b) => a - b);
  const parts = shown.flatMap(({ rows }) => {
    const drawn = isPicked ? asPicked(rows, dated.length) : rows;
    const spans = new Map(drawn.map((row) => [moment(row), span(row[measure])]));
    return [0, 1, 2].map((part) => moments.map((at) => spans.get(at)?.[part] ?? null));
  });
  const looks = shown.map((_, at) => lookOf(at));
  const edge = { width: 0, stroke: '#0000', points: { show: false } };
  const line = ({ tone, isSecond }) => ({ stroke: tone, width: 2, dash: isSecond ? [6, 4] : undefined });
  const key = ({ name }, at) => legendEntry(name, looks[at].tone, looks[at].isSecond ? 'dashed' : '');
  return {
    kind: `lines ${shown.length}`,
    notes: [
      ...(others.length ? shown.map(key) : []),
      ...(dated.length < rows.length ? [`${count(rows.length - dated.length, 'row')} without a date, left out`] : []),
      ...(isPicked ? ['picked by estimates, so the bounds are wider'] : []),
    ],
    rest: shown.length < all.length ? describeRest(all, first, first + shown.length) : '',
    data: [moments, ...parts],
    options: {
      tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), 'Etc/UTC'),
      axes: [axis(), valueAxis()],
      series: [{}, ...looks.flatMap((look) => [edge, edge, line(look)])],
      bands: looks.map(({ tone }, at) => ({ series: [3 * at + 1, 3 * at + 2], fill: `${tone}33` })),
    },
  };
}

function describeRest(all, from, to) {
  const rest = [...all.slice(to), ...all.slice(0, from)];
  const names = rest.slice(0, NAMED_OF_THE_REST).map(({ name }) => name);
  if (rest.length > names.length) names.push(`${(rest.length - names.length).toLocaleString('en-US')} more`);
  return `${from + 1} to ${to} of ${count(all.length, 'line')}, largest first. Not drawn: ${names.join('; ')}`;
}
