// What a query's updates have been, which no single update tells: the course of its estimates.

import { isEstimate, isNumeric } from './digits.js';

const MOMENTS = 200;
/** The past is kept for this many of the first rows, and for the one that is being followed. */
const ROWS_KEPT = 1000;

export class Trail {
  /** The columns that hold estimates until they are exact. */
  measures = new Set();
  /** The columns that tell rows apart. A provisional one may change, and so is among them only if there is no other. */
  keys = [];
  moments = [];
  /** The cell that the plot follows: a row's key and a column. */
  followed = null;
  last = null;
  began = new Date();
  /** Why it last broke off, or could not carry on. */
  trouble = null;
  sought = '';
  order = null;
  /** What has been worked out from the last three: the rows to show, and which is followed. */
  arranged = null;

  keyOf(row) {
    return JSON.stringify(this.keys.map((at) => row[at]));
  }

  add(update, ms) {
    update.estimated.forEach((is, at) => is && this.measures.add(at));
    const plain = [...update.columns.keys()].filter((at) => !this.measures.has(at));
    const certain = plain.filter((at) => !update.provisional?.[at]);
    this.keys = certain.length ? certain : plain;
    this.last = update;
    this.arranged = null;
    const rows = new Map(update.rows.slice(0, ROWS_KEPT).map((row) => [this.keyOf(row), row]));
    if (this.followed && !rows.has(this.followed.key))
      rows.set(this.followed.key, this.rows[this.followedRow()]);
    this.moments.push({ ms, rows, progress: update.progress });
    if (this.moments.length > MOMENTS) this.moments = this.moments.filter((_, at) => at % 2 === 0);
  }

  /** The last update's rows that were sought, in the order that was asked for. */
  get rows() {
    if (!this.arranged) {
      const sought = this.sought.toLowerCase();
      const matches = (cell, at) =>
        !this.measures.has(at) && `${cell ?? 'NULL'}`.toLowerCase().includes(sought);
      const isIt = (row) => row.some((cell, at) => matches(cell, at) && `${cell}`.length === sought.length);
      const found = sought ? this.last.rows.filter((row) => row.some(matches)) : this.last.rows;
      const rows = sought ? found.sort((a, b) => isIt(b) - isIt(a)) : found;
      const ordered = this.order ? sorted(rows, this.last.columns, this.order) : rows;
      this.arranged = { rows: this.isPicked() ? asPicked(ordered, rows.length) : ordered };
    }
    return this.arranged.rows;
  }

  /** To sort by an estimate brings the luckiest rows into view. */
  isPicked() {
    return this.last.state !== 'exact' && this.measures.has(this.order?.column);
  }

  seek(text) {
    Object.assign(this, { sought: text, arranged: null, followed: null });
  }

  /** Greatest first, then least first, then as the query gave them. */
  sortBy(column) {
    const direction = this.order?.column === column ? { '-1': 1, 1: 0 }[this.order.direction] : -1;
    Object.assign(this, { order: direction ? { column, direction } : null, arranged: null });
    if (this.rows.length) this.follow(0, column);
  }

  /** The first row is followed until the analyst picks one. */
  followedRow() {
    const { rows, followed } = this;
    this.arranged.followed ??= followed ? rows.findIndex((row) => this.keyOf(row) === followed.key) : 0;
    return this.arranged.followed;
  }

  /** The column that best tells rows apart, if there are estimates to focus. */
  groupColumn() {
    const values = (at) => new Set(this.last.rows.slice(0, ROWS_KEPT).map((row) => row[at])).size;
    const [at] = this.keys.filter((at) => !this.last.provisional?.[at]).sort((a, b) => values(b) - values(a));
    return this.measures.size && at !== undefined ? { at, name: this.last.columns[at].name } : null;
  }

  followedGroup() {
    const column = this.groupColumn();
    const value = column && (this.rows[this.followedRow()]?.[column.at] ?? null);
    return value === null ? null : { column: column.name, values: [String(value)] };
  }

  /** The group that was sought, if an estimate lacks it: it may be too small to be among those sent, or seen. */
  missingGroup() {
    const column = this.sought && this.last.state !== 'exact' && this.groupColumn();
    if (!column || this.last.rows.some((row) => `${row[column.at]}` === this.sought)) return null;
    if (!isWholeValue(this.sought, this.last.columns[column.at])) return null;
    return { column: column.name, values: [this.sought] };
  }

  followedColumn() {
    return this.followed?.column ?? Math.min(...this.measures, this.last.columns.length - 1);
  }

  follow(row, column) {
    this.followed = { key: this.keyOf(this.rows[row]), column };
    this.arranged.followed = row;
    this.moments.at(-1).rows.set(this.followed.key, this.rows[row]);
  }

  /** One cell at each moment that had it. */
  course(row, column) {
    const key = this.keyOf(row);
    const times = this.isPicked() ? forAllOf(this.rows.length) : 1;
    return this.moments.flatMap(({ ms, rows }) =>
      rows.get(key) ? [{ ms, cell: widened(rows.get(key)[column], times) }] : [],
    );
  }
}

/**
 * How many times as wide so many 95% intervals must be to hold all at once, and so whichever are picked.
 * By Bonferroni's and Chernoff's bounds: 1.8 for 20, and 2.3 for 1,000.
 */
const forAllOf = (count) => (count > 1 ? Math.sqrt(2 * Math.log(count / 0.05)) / 1.96 : 1);

/** Rows with bounds that allow for their having been picked by their estimates, from among so many. */
export const asPicked = (rows, among) => rows.map((row) => row.map((cell) => widened(cell, forAllOf(among))));

/** It keeps the cell as it was `stated`, so that none is widened twice. */
function widened(cell, times) {
  if (!isEstimate(cell)) return cell;
  const stated = cell.stated ?? cell;
  if (times === 1) return stated;
  const further = (end) => (typeof end === 'number' ? stated.value + times * (end - stated.value) : end);
  return { ...stated, low: further(stated.low), high: further(stated.high), stated };
}

/** A part of a value finds rows, but names no group. */
function isWholeValue(text, column) {
  if (/DATE|TIMESTAMP/.test(column.type)) return /^\d{4}-\d\d-\d\d/.test(text) && !Number.isNaN(Date.parse(text));
  if (column.type === 'BOOLEAN') return ['true', 'false'].includes(text);
  return !isNumeric(column) || !Number.isNaN(Number(text));
}

/** Decimals and large integers come as texts, with more digits than a double has. A column's have equally many places. */
function comparable(value, column) {
  if (!isNumeric(column) || typeof value === 'number') return value;
  if (/^-?\d+(\.\d+)?$/.test(value)) return BigInt(value.replace('.', ''));
  return Number.isNaN(Number(value)) ? Infinity : Number(value);
}

/** NULLs go last, either way. */
function sorted(rows, columns, { column, direction }) {
  const keyed = rows.map((row) => {
    const value = isEstimate(row[column]) ? row[column].value : row[column];
    return { row, key: value === null ? null : comparable(value, columns[column]) };
  });
  const compare = ({ key: a }, { key: b }) =>
    a === null || b === null ? (a === null) - (b === null) : direction * ((a > b) - (a < b));
  return keyed.sort(compare).map(({ row }) => row);
}
