// The answer itself, with its intervals: lines in bands over a date, and bars with whiskers over anything else.

import { count, isBounded, isEstimate, isNumeric } from './digits.js';
import { byId, element, visible } from './dom.js';
import { axis, colour, fit, valueAxis } from './plot.js';
import { uPlot } from './vendor/libraries.js';

const MOST_BARS = 40;
/** Told apart by the colour-blind too. */
const LINE_COLOURS = ['#0072b2', '#d55e00', '#009e73', '#cc79a7', '#e69f00', '#56b4e9', '#555555'];

const isTime = (column) => /DATE|TIMESTAMP/.test(column.type);
const label = (cells) => visible(cells.map((cell) => `${cell ?? 'NULL'}`).join(', '));

/** High, low and value. An estimate without bounds may be wild, and is left out. */
function span(cell) {
  if (isEstimate(cell)) return isBounded(cell) ? [cell.high, cell.low, cell.value] : [null, null, null];
  return Array(3).fill(cell !== null && Number.isFinite(Number(cell)) ? Number(cell) : null);
}

const tellApart = (keys, rows) => new Set(rows.map((row) => label(keys.map((at) => row[at])))).size === rows.length;

/** With no estimates to mark the measures, the keys are the names and times before this one, and the leading columns that tell rows apart. */
function keysAmong(candidates, measure, { columns, rows }) {
  const names = candidates.filter((at) => !isNumeric(columns[at]));
  const named = names.filter((at) => at < measure || at === names[0] || isTime(columns[at]));
  const leading = (count) => candidates.filter((at, place) => place < count || named.includes(at));
  const choices = candidates.map((_, count) => leading(count)).filter((keys) => keys.length);
  return choices.find((keys) => tellApart(keys, rows)) ?? candidates;
}

export class Chart {
  box = byId('chart-area');

  constructor() {
    fit(this.box, () => this.chart);
  }

  draw(trail) {
    const [{ columns, state }, { rows }] = [trail.last, trail];
    const numbers = columns.flatMap((column, at) => (isNumeric(column) ? [at] : []));
    const measures = trail.measures.size
      ? [...trail.measures]
      : numbers.filter((at) => at > 0 || numbers.length === 1).reverse();
    const measure = measures.includes(trail.followedColumn()) ? trail.followedColumn() : measures[0];
    this.box.hidden = measure === undefined;
    if (this.box.hidden) return byId('chart-caption').replaceChildren('There are no numbers to chart.');

    const rest = columns.flatMap((_, at) => (at === measure || trail.measures.has(at) ? [] : [at]));
    const keys = trail.measures.size ? rest : keysAmong(rest, measure, trail.last);
    const time = keys.find((at) => isTime(columns[at]));
    const others = keys.filter((at) => at !== time);
    // A line has room for one row at each moment.
    const { kind, data, options, notes } =
      time === undefined || !tellApart(keys, rows)
        ? this.bars(rows, keys, measure, state === 'exact')
        : lines(rows, time, others, measure);
    const unbounded = rows.filter((row) => isEstimate(row[measure]) && !isBounded(row[measure])).length;
    if (unbounded) notes.push(`${count(unbounded, 'row')} without bounds, left out`);
    const by = keys.length ? ` by ${label(keys.map((at) => columns[at].name))}` : '';
    const title = visible(columns[measure].name) + by;
    byId('chart-caption').replaceChildren(
      element('b', {}, title),
      ...notes.map((note) => element('span', {}, note)),
    );
    Object.assign(this.box, { role: 'img', ariaLabel: `A chart of ${title}` });

    if (kind === this.kind) return this.chart.setData(data);
    this.chart?.destroy();
    const size = { width: this.box.clientWidth, height: this.box.clientHeight };
    this.chart = new uPlot(
      { ...size, legend: { show: false }, cursor: { show: false }, ...options },
      data,
      this.box,
    );
    this.kind = kind;
  }

  bars(rows, keys, measure, isExact) {
    const shown = rows.slice(0, MOST_BARS);
    const spans = shown.map((row) => span(row[measure]));
    this.labels = shown.map((row) => label(keys.map((at) => row[at])).slice(0, 18));
    const tone = colour(isExact ? '--exact' : '--estimate');
    const hidden = { paths: () => null, points: { show: false } };
    const isCrowded = () =>
      this.labels.length * 8 * Math.max(...this.labels.map((it) => it.length + 1)) > this.box.clientWidth;
    return {
      kind: `bars ${isExact}`,
      notes: rows.length > MOST_BARS ? [`the first ${MOST_BARS} of ${count(rows.length, 'row')}`] : [],
      data: [shown.map((_, at) => at), ...[0, 1, 2].map((part) => spans.map((span) => span[part]))],
      options: {
        scales: {
          x: { time: false, range: (chart) => [-0.5, chart.data[0].length - 0.5] },
          y: { range: (_, least, most) => uPlot.rangeNum(Math.min(least, 0), Math.max(most, 0), 0.05, true) },
        },
        axes: [
          {
            ...axis(),
            grid: { show: false },
            splits: (chart) => chart.data[0],
            values: () => this.labels,
            rotate: () => (isCrowded() ? -60 : 0),
            size: () => (isCrowded() ? 30 + 6 * Math.max(...this.labels.map((it) => it.length)) : 40),
          },
          valueAxis(),
        ],
        series: [
          {},
          hidden,
          hidden,
          { ...hidden, paths: uPlot.paths.bars({ size: [0.7, 90] }), fill: `${tone}55`, stroke: tone },
        ],
        hooks: { draw: isExact ? [] : [drawWhiskers] },
      },
    };
  }
}

function drawWhiskers(chart) {
  const [{ ctx }, [places, highs, lows]] = [chart, chart.data];
  const cap = Math.min(8 * devicePixelRatio, chart.bbox.width / places.length / 4);
  const path = new Path2D();
  for (const place of places.filter((place) => highs[place] !== null)) {
    const x = chart.valToPos(place, 'x', true);
    const [top, bottom] = [highs, lows].map((ends) => chart.valToPos(ends[place], 'y', true));
    for (const [from, to] of [
      [
        [x, top],
        [x, bottom],
      ],
      [
        [x - cap, top],
        [x + cap, top],
      ],
      [
        [x - cap, bottom],
        [x + cap, bottom],
      ],
    ]) {
      path.moveTo(...from);
      path.lineTo(...to);
    }
  }
  ctx.save();
  Object.assign(ctx, { strokeStyle: colour('--ink'), lineWidth: 1.5 * devicePixelRatio });
  ctx.stroke(path);
  ctx.restore();
}

/** A line for each value of the other keys. */
function lines(rows, time, others, measure) {
  const moment = (row) => Date.parse(row[time].length > 10 ? `${row[time]}Z` : row[time]) / 1000;
  const dated = rows.filter((row) => row[time] !== null && Number.isFinite(moment(row)));
  const groups = Map.groupBy(dated, (row) => label(others.map((at) => row[at])));
  const names = [...groups.keys()].slice(0, LINE_COLOURS.length).sort();
  const moments = [...new Set(dated.map(moment))].sort((a, b) => a - b);
  const parts = names.flatMap((name) => {
    const spans = new Map(groups.get(name).map((row) => [moment(row), span(row[measure])]));
    return [0, 1, 2].map((part) => moments.map((at) => spans.get(at)?.[part] ?? null));
  });
  const edge = { width: 0, stroke: '#0000', points: { show: false } };
  const key = (name, at) =>
    element('span', {}, element('i', { style: `background: ${LINE_COLOURS[at]}` }), name);
  return {
    kind: `lines ${names.length}`,
    notes: [
      ...(others.length ? names.map(key) : []),
      ...(dated.length < rows.length ? [`${count(rows.length - dated.length, 'row')} without a date, left out`] : []),
      ...(groups.size > names.length ? [`${names.length} of ${count(groups.size, 'line')}`] : []),
    ],
    data: [moments, ...parts],
    options: {
      tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), 'Etc/UTC'),
      axes: [axis(), valueAxis()],
      series: [{}, ...names.flatMap((_, at) => [edge, edge, { stroke: LINE_COLOURS[at], width: 2 }])],
      bands: names.map((_, at) => ({ series: [3 * at + 1, 3 * at + 2], fill: `${LINE_COLOURS[at]}33` })),
    },
  };
}
