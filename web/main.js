// The console: signing in, running one query at a time, and the two pages. Updates can come faster than
// frames, so they are only recorded as they arrive, and drawn once a frame.

import * as api from './api.js';
import { drawCluster, drawUnreachable } from './cluster.js';
import { byId } from './dom.js';
import { Editor } from './editor.js';
import { download } from './export.js';
import { Grid } from './grid.js';
import { Plot } from './plot.js';
import { drawSidebar, remember } from './sidebar.js';
import { Trail } from './trail.js';
import { announce, drawVerdict } from './verdict.js';

const editor = new Editor();
const grid = new Grid(redraw);
const plot = new Plot();
let running = null;
let query = null;
let trail = null;
let frame = 0;

function redraw() {
  frame ||= requestAnimationFrame(() => {
    frame = 0;
    const hasTable = Boolean(trail?.last?.columns.length);
    byId('results').hidden = byId('export').disabled = !hasTable;
    byId('focus').disabled = !(running && trail?.followedGroup());
    if (trail?.last) drawVerdict(trail);
    if (hasTable) [plot, grid].forEach((part) => part.draw(trail));
  });
}

async function run() {
  const sql = editor.text.trim();
  if (!sql) return;
  editor.dismissCompletions();
  running?.abort();
  const [mine, began] = [(running = new AbortController()), performance.now()];
  query = {
    sql,
    until: Number(byId('until').value) || undefined,
    max_rows: Number(byId('max-rows').value),
    max_step: byId('slowly').checked ? 0.01 : undefined,
  };
  trail = new Trail();
  remember(sql);
  announce('thin', 'Starting', '');
  byId('cancel').disabled = false;
  redraw();
  try {
    for await (const update of api.updates(query, mine.signal)) {
      if (running !== mine) return;
      trail.add(update, performance.now() - began);
      redraw();
    }
  } catch (error) {
    if (running === mine) showEnd(error, mine.signal.aborted);
  }
  if (running !== mine) return;
  running = null;
  byId('cancel').disabled = byId('focus').disabled = true;
  await refresh();
}

/** The query keeps its focus if it has to be resumed. */
async function focus() {
  query.focus = trail.followedGroup();
  const done = api.focus(trail.last.query_id, query.focus);
  toast(await done.then(() => `Reading first for ${query.focus.values}.`).catch(({ message }) => message));
}

function showEnd(error, cancelled) {
  if (cancelled && trail.last) {
    trail.last = { ...trail.last, state: 'cancelled' };
  } else {
    trail = null;
    announce(...(cancelled ? ['thin', 'Cancelled', ''] : ['failed', 'Failed', '', error.message]));
  }
  redraw();
}

async function refresh() {
  try {
    const status = await api.status();
    if (!byId('cluster-page').hidden) return drawCluster(status);
    editor.learn(status.tables);
    drawSidebar(status.tables, editor);
  } catch (error) {
    if (error.code !== 'unauthenticated') return drawUnreachable(error);
    byId('refusal').textContent = api.hasToken() ? 'That token is wrong, or has been revoked.' : '';
    byId('sign-in').showModal();
  }
}

function showPage(name) {
  for (const page of ['query', 'cluster']) {
    byId(`${page}-page`).hidden = page !== name;
    byId(`show-${page}`).ariaCurrent = page === name;
  }
  refresh();
}

/** A link carries the query, never the token, and opening it runs nothing. */
async function share() {
  history.replaceState(null, '', `#${new URLSearchParams({ sql: editor.text, until: byId('until').value })}`);
  const copied = await navigator.clipboard?.writeText(location.href).then(
    () => true,
    () => false,
  );
  toast(copied ? 'Link copied.' : 'The link is in the address bar.');
}

function toast(text) {
  byId('toast').textContent = text;
  setTimeout(() => {
    byId('toast').textContent = '';
  }, 3000);
}

function openLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.has('token')) {
    api.setToken(link.get('token'));
    history.replaceState(null, '', location.pathname);
  }
  if (link.has('sql')) editor.text = link.get('sql');
  byId('until').value = link.get('until') ?? '';
  refresh();
}

byId('run').onclick = run;
byId('cancel').onclick = () => running?.abort();
byId('export').onclick = () => download(trail.last);
byId('focus').onclick = focus;
byId('share').onclick = share;
byId('show-query').onclick = () => showPage('query');
byId('show-cluster').onclick = () => showPage('cluster');
byId('sign-out').onclick = () => {
  api.setToken('');
  location.reload();
};
byId('sign-in').onclose = () => {
  api.setToken(byId('token').value.trim());
  refresh().then(() => editor.view.focus());
};
addEventListener(
  'keydown',
  (event) => {
    if (event.key === 'Escape' && event.target !== byId('find') && !editor.dismissCompletions())
      running?.abort();
    if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      event.stopPropagation();
      run();
    }
  },
  { capture: true },
);
addEventListener('hashchange', openLink);

openLink();
editor.view.focus();
for (;;) {
  await new Promise((wake) => setTimeout(wake, 1000));
  if (!byId('cluster-page').hidden && !document.hidden) await refresh();
}
