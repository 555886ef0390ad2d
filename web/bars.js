// A bar with whiskers for every row. Where their labels would not fit, only some are written, and pointing names the others.

import { count, estimate, isEstimate, plain } from './digits.js';
import { byId } from './dom.js';
import { axis, colour, valueAxis } from './plot.js';
import { MOST_SERIES, byName, label, legendEntry, lookOf, seriesOf, span } from './series.js';
import { uPlot } from './vendor/libraries.js';

/** As many as an estimate can have. An exact answer with more has pages. */
const MOST_BARS = 20_000;
/** So many can each have a label. More are put in groups by their first key, if the others can be colours. */
const FEW_BARS = 40;
const LONGEST_LABEL = 18;
/** In pixels. */
const [LETTER_WIDTH, SLANTED_LABEL_WIDTH] = [8, 15];

export class Bars {
  /** Each has its row, its place on the axis, and its series. A chart outlasts many updates, and looks here for the latest. */
  bars = [];
  /** Each has its text and its place. */
  labels = [];

  /** `turnTo` is told how many pages there are, and says which to draw. */
  of(trail, keys, measure, turnTo) {
    const first = MOST_BARS * turnTo(Math.ceil(trail.rows.length / MOST_BARS));
    const rows = trail.rows.slice(first, first + MOST_BARS);
    const series = rows.length > FEW_BARS && keys.length > 1 && !trail.order ? seriesOf(rows, keys.slice(1)) : [];
    const isGrouped = series.length > 1 && series.length <= MOST_SERIES && series.length < rows.length / 2;
    if (isGrouped) this.group(rows, keys, series.sort((a, b) => byName(a.name, b.name)));
    else this.line(rows, keys);
    Object.assign(this, { keys, measure });

    const isExact = trail.last.state === 'exact';
    const tone = colour(isExact ? '--exact' : '--estimate');
    const lookOfGroup = ({ tone, isSecond }) => ({ fill: isSecond ? `${tone}55` : tone, width: 0 });
    const looks = isGrouped ? series.map((_, at) => lookOfGroup(lookOf(at))) : [{ fill: `${tone}55`, stroke: tone }];
    const spans = this.bars.map(({ row }) => span(row[measure]));
    const values = looks.map((_, own) => this.bars.map(({ series }, at) => (series === own ? spans[at][2] : null)));
    const hidden = { paths: () => null, points: { show: false } };
    const [from, to] = [first + 1, first + rows.length].map((it) => it.toLocaleString('en-US'));
    return {
      kind: `bars ${isExact} ${looks.length}`,
      notes: isGrouped ? series.map(({ name }, at) => legendEntry(name, looks[at].fill, 'bar')) : [],
      rest: rows.length < trail.rows.length ? `${from} to ${to} of ${count(trail.rows.length, 'row')}` : '',
      data: [this.bars.map(({ place }) => place), ...[0, 1].map((end) => spans.map((span) => span[end])), ...values],
      options: {
        scales: {
          x: { time: false, range: () => [-0.5, (this.bars.at(-1)?.place ?? 0) + 0.5] },
          y: { range: (_, least, most) => uPlot.rangeNum(Math.min(least, 0), Math.max(most, 0), 0.05, true) },
        },
        axes: [this.labelAxis(), valueAxis()],
        series: [
          {},
          hidden,
          hidden,
          ...looks.map((look) => ({ ...hidden, paths: uPlot.paths.bars({ size: [isGrouped ? 0.9 : 0.7, 90, 1] }), ...look })),
        ],
        cursor: { y: false, points: { show: false }, drag: { x: false } },
        hooks: { draw: isExact ? [] : [drawWhiskers], setCursor: [({ cursor }) => this.name(this.bars[cursor.idx])] },
      },
    };
  }

  line(rows, keys) {
    this.bars = rows.map((row, place) => ({ row, place, series: 0 }));
    this.labels = rows.map((row, place) => ({ text: label(keys.map((at) => row[at])), place }));
  }

  /** One empty place parts each group from the next. */
  group(rows, keys, series) {
    const seriesOfRow = new Map(series.flatMap(({ rows }, at) => rows.map((row) => [row, at])));
    [this.bars, this.labels] = [[], []];
    for (const { name, rows: own } of seriesOf(rows, keys.slice(0, 1))) {
      const start = this.bars.length + this.labels.length;
      own.sort((a, b) => seriesOfRow.get(a) - seriesOfRow.get(b));
      own.forEach((row, at) => this.bars.push({ row, place: start + at, series: seriesOfRow.get(row) }));
      this.labels.push({ text: name, place: start + (own.length - 1) / 2 });
    }
  }

  labelAxis() {
    const written = ({ width }) => {
      const step = Math.ceil((this.labels.length * SLANTED_LABEL_WIDTH) / Math.max(width - 80, 1));
      return this.labels.filter((_, at) => at % step === 0);
    };
    const texts = (chart) => written(chart).map(({ text }) => text.slice(0, LONGEST_LABEL));
    const longest = (chart) => Math.max(0, ...texts(chart).map((text) => text.length));
    const isCrowded = (chart) => written(chart).length * LETTER_WIDTH * (longest(chart) + 1) > chart.width;
    return {
      ...axis(),
      grid: { show: false },
      splits: (chart) => written(chart).map(({ place }) => place),
      values: texts,
      rotate: (chart) => (isCrowded(chart) ? -60 : 0),
      size: (chart) => (isCrowded(chart) ? 30 + 6 * longest(chart) : 40),
    };
  }

  name(bar) {
    const cell = bar?.row[this.measure] ?? 'NULL';
    const value = isEstimate(cell) ? estimate(cell).join(' ') : typeof cell === 'number' ? plain(cell) : cell;
    const parts = bar ? [label(this.keys.map((at) => bar.row[at])), value] : [];
    byId('chart-pointed').textContent = parts.filter(Boolean).join(': ');
  }
}

function drawWhiskers(chart) {
  const [{ ctx }, [places, highs, lows]] = [chart, chart.data];
  const cap = Math.min(8 * devicePixelRatio, chart.bbox.width / places.length / 4);
  const path = new Path2D();
  for (const [at, place] of places.entries()) {
    if (highs[at] === null) continue;
    const x = chart.valToPos(place, 'x', true);
    const [top, bottom] = [highs, lows].map((ends) => chart.valToPos(ends[at], 'y', true));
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
  Object.assign(ctx, { strokeStyle: colour('--ink'), lineWidth: Math.min(1.5 * devicePixelRatio, Math.max(cap, 0.2)) });
  ctx.stroke(path);
  ctx.restore();
}
