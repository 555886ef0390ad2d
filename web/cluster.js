// The operator's page: what is wrong first, then running queries, tables and their copies, and nodes.

import { cancel } from './api.js';
import { count, percent, seconds, size } from './digits.js';
import { byId, element } from './dom.js';

const toned = (good, text, tag = 'span') => element(tag, { className: good ? 'good' : 'bad' }, text);

function section(title, headings, rows) {
  const line = (tag, cells) => element('tr', {}, ...cells.map((cell) => element(tag, {}, cell)));
  const table = element('table', {}, line('th', headings), ...rows.map((row) => line('td', row)));
  return [element('h2', {}, title), rows.length ? table : 'None.'];
}

function repair(upkeep) {
  if (!upkeep) return 'No coordinator leads repair.';
  if (!upkeep.bytes_to_copy) return 'Repair waits for a worker to come back, or for a host with room.';
  return `Repair has copied ${size(upkeep.bytes_copied)}, with ${size(upkeep.bytes_to_copy)} to go.`;
}

export function drawCluster({ workers, coordinators, tables, queries, ...status }, toast) {
  // A click is lost if its button is replaced, or moves, between the press and the release.
  if (byId('cluster-page').querySelector('button:active')) return;
  const total = (field) => tables.reduce((sum, table) => sum + table[field], 0);
  const short = Math.max(total('short_of_copies'), status.upkeep?.short_segments ?? 0);
  const up = workers.filter((worker) => worker.up).length;
  const summary = [
    element(
      'p',
      {},
      `${up} of ${count(workers.length, 'worker')} up · ${status.partitions} partitions · copies wanted: ${status.copies} · snapshot ${status.snapshot}`,
    ),
    status.catalog_answers
      ? ''
      : toned(false, 'The catalog does not answer: no load or new query can start.', 'p'),
    total('unreachable')
      ? toned(false, `No copy answers for ${count(total('unreachable'), 'segment')}.`, 'p')
      : '',
    short
      ? toned(false, `Short of copies: ${count(short, 'segment')}. ${repair(status.upkeep)}`, 'p')
      : toned(true, 'Every segment has all its copies.', 'p'),
    status.upkeep?.lost_earlier_files
      ? toned(false, `No worker has ${count(status.upkeep.lost_earlier_files, 'file')} of earlier versions.`, 'p')
      : '',
  ];
  const cancelQuery = (id) =>
    cancel(id).then(
      () => toast(`Cancelled ${id}.`),
      ({ message }) => toast(message),
    );
  const query = ({ query_id: id, owner, state, sql, elapsed, inputs }) => [
    id,
    owner,
    state,
    element('span', { title: sql }, sql),
    seconds(elapsed.secs * 1000 + elapsed.nanos / 1e6),
    percent(Math.min(1, ...inputs.map(([, fraction]) => fraction))),
    element('button', { id: `cancel-${id}`, onclick: () => cancelQuery(id) }, 'Cancel'),
  ];
  const table = (one) => [
    one.name,
    one.shard_key ?? 'none',
    one.rows.toLocaleString('en-US'),
    size(one.bytes),
    one.segments,
    toned(!one.short_of_copies, one.short_of_copies),
  ];
  const state = (node) => toned(node.up, node.up ? (node.retiring ? 'retiring' : 'up') : 'down');

  const focused = document.activeElement.id;
  byId('cluster-page').replaceChildren(
    ...summary,
    ...section(
      'Running queries',
      ['Query', 'Owner', 'State', 'SQL', 'Elapsed', 'Read', ''],
      queries.map(query),
    ),
    ...section(
      'Tables',
      ['Table', 'Shard key', 'Rows', 'Size', 'Segments', 'Short of copies'],
      tables.map(table),
    ),
    ...section(
      'Coordinators',
      ['Name', 'Address', 'State'],
      coordinators.map((node) => [node.name, node.address, state(node)]),
    ),
    ...section(
      'Workers',
      ['Name', 'Host', 'Address', 'State', 'Segments', 'Size'],
      workers
        .toSorted((a, b) => a.up - b.up)
        .map((node) => [node.name, node.host, node.address, state(node), node.segments, size(node.bytes)]),
    ),
  );
  byId(focused)?.focus();
}

export function drawUnreachable(error) {
  byId('cluster-page').replaceChildren(
    toned(false, `This coordinator does not answer: ${error.message}`, 'p'),
  );
}
