// The answer itself, with its intervals: lines in bands over a date, and bars with whiskers over anything else.
// No row is dropped unsaid. What does not fit is named below the chart, and is on its next page.

import { Bars } from './bars.js';
import { count, isBounded, isEstimate, isNumeric } from './digits.js';
import { byId, element, visible } from './dom.js';
import { lines } from './lines.js';
import { fit } from './plot.js';
import { keyOf, label } from './series.js';
import { uPlot } from './vendor/libraries.js';

const ROWS_LOOKED_AT = 1000;

const distinct = (rows, keys) => new Set(rows.map((row) => keyOf(row, keys))).size;
const tellApart = (keys, rows) => distinct(rows, keys) === rows.length;

/** A month or a day is often a text, as `strftime` writes it. */
function isTime(at, { columns, rows }) {
  const isDate = (text) => /^\d{4}-(0[1-9]|1[0-2])(-\d\d)?$/.test(text) && !Number.isNaN(Date.parse(text));
  if (columns[at].type !== 'VARCHAR') return /DATE|TIMESTAMP/.test(columns[at].type);
  return rows.length > 0 && rows.every((row) => isDate(row[at]));
}

/** With no estimates to mark the measures: one that is not named like a key, not first, has fractions, varies most, or is last. */
function likeliestMeasure(numbers, { columns, rows }) {
  const some = rows.slice(0, ROWS_LOOKED_AT);
  const signs = (at) => [
    !/(^|[_ .])(id|key|code|year|quarter|month|week|day|hour)$/i.test(columns[at].name),
    at > 0,
    !/INT/.test(columns[at].type),
    distinct(some, [at]),
    at,
  ];
  const ranked = numbers.map(signs).sort((a, b) => a.reduce((order, sign, place) => order || b[place] - sign, 0));
  return ranked[0]?.at(-1);
}

/** With no estimates to mark the measures, the keys are the names and times before this one, and the leading columns that tell rows apart. */
function keysAmong(candidates, measure, update) {
  const names = candidates.filter((at) => !isNumeric(update.columns[at]));
  const named = names.filter((at) => at < measure || at === names[0] || isTime(at, update));
  const leading = (count) => candidates.filter((at, place) => place < count || named.includes(at));
  const choices = candidates.map((_, count) => leading(count)).filter((keys) => keys.length);
  return choices.find((keys) => tellApart(keys, update.rows)) ?? candidates;
}

export class Chart {
  box = byId('chart-area');
  bars = new Bars();

  constructor() {
    fit(this.box, () => this.chart);
    const change = (choice) => Object.assign(this, choice).draw(this.trail);
    byId('chart-measure').onchange = ({ target }) => change({ chosen: Number(target.value), page: 0 });
    byId('chart-back').onclick = () => change({ page: this.page - 1 });
    byId('chart-on').onclick = () => change({ page: this.page + 1 });
  }

  draw(trail) {
    if (trail !== this.trail) Object.assign(this, { trail, chosen: undefined, page: 0 });
    const [{ columns }, { rows }] = [trail.last, trail];
    const measure = this.measure(trail);
    this.box.hidden = byId('chart-controls').hidden = measure === undefined;
    if (this.box.hidden) return byId('chart-caption').replaceChildren('There are no numbers to chart.');

    const candidates = trail.keys.filter((at) => at !== measure);
    const keys = trail.measures.size ? candidates : keysAmong(candidates, measure, trail.last);
    const time = keys.find((at) => isTime(at, trail.last));
    const others = keys.filter((at) => at !== time);
    const turnTo = (pages) => this.turnWithin(pages);
    // A line has room for one row at each moment.
    const { kind, data, options, notes, rest } =
      time === undefined || !tellApart(keys, rows)
        ? this.bars.of(trail, keys, measure, turnTo)
        : lines(rows, time, others, measure, turnTo);
    const unbounded = rows.filter((row) => isEstimate(row[measure]) && !isBounded(row[measure])).length;
    if (unbounded) notes.push(`${count(unbounded, 'row')} without bounds, left out`);
    const by = keys.length ? ` by ${label(keys.map((at) => columns[at].name))}` : '';
    const title = visible(columns[measure].name) + by;
    byId('chart-caption').replaceChildren(
      element('b', {}, title),
      ...notes.map((note) => element('span', {}, note)),
    );
    Object.assign(byId('chart-rest'), { textContent: rest, title: rest });
    Object.assign(this.box, { role: 'img', ariaLabel: `A chart of ${title}` });

    if (kind === this.kind) return this.chart.setData(data);
    this.chart?.destroy();
    byId('chart-pointed').textContent = '';
    const size = { width: this.box.clientWidth, height: this.box.clientHeight };
    this.chart = new uPlot(
      { ...size, legend: { show: false }, cursor: { show: false }, ...options },
      data,
      this.box,
    );
    this.kind = kind;
  }

  /** The column to draw. The menu offers the others. */
  measure(trail) {
    const { columns } = trail.last;
    const numbers = columns.flatMap((column, at) => (isNumeric(column) ? [at] : []));
    const measures = trail.measures.size ? [...trail.measures] : numbers;
    const followed = trail.measures.has(trail.followedColumn()) ? trail.followedColumn() : measures[0];
    const measure = this.chosen ?? (trail.measures.size ? followed : likeliestMeasure(numbers, trail.last));

    // A menu that was filled again at each update would close under the pointer.
    const [menu, names] = [byId('chart-measure'), measures.map((at) => [visible(columns[at].name), at])];
    if (`${names}` !== this.offered) menu.replaceChildren(...names.map(([name, at]) => new Option(name, at)));
    if (menu.value !== `${measure}`) menu.value = measure;
    [this.offered, byId('chart-choice').hidden] = [`${names}`, measures.length < 2];
    return measure;
  }

  /** Returns the page to draw, of so many. */
  turnWithin(pages) {
    this.page = Math.max(0, Math.min(this.page, pages - 1));
    Object.assign(byId('chart-back'), { hidden: pages < 2, disabled: this.page === 0 });
    Object.assign(byId('chart-on'), { hidden: pages < 2, disabled: this.page >= pages - 1 });
    return this.page;
  }
}
