// The console: running one query at a time, and the two pages. Updates can come faster than
// frames, so they are only recorded as they arrive, and drawn once a frame.

import * as api from './api.js';
import { Chart } from './chart.js';
import { drawCluster, drawUnreachable } from './cluster.js';
import { byId, visible } from './dom.js';
import { draftOf, keepDraft } from './draft.js';
import { Editor } from './editor.js';
import { download } from './export.js';
import { Grid } from './grid.js';
import { keepStopped, remember, stoppedOf } from './history.js';
import { Plot } from './plot.js';
import { Saved } from './saved.js';
import { askToSignIn, expireLink, takeFromAddress, wireSession } from './session.js';
import { drawSidebar } from './sidebar.js';
import { chooseTarget, chosenTarget, deciding } from './target.js';
import { Trail } from './trail.js';
import { wireUpload } from './upload.js';
import { announce, drawVerdict } from './verdict.js';

/** A live coordinator gives the status in about a second, even if no other node answers. */
const STATUS_MS = 4000;
/** And a first line within this. */
const FIRST_LINE_MS = 2000;
/** The most values that a focus may name. */
const MOST_FOCUSED = 64;

const editor = new Editor();
const grid = new Grid(redraw);
const plot = new Plot();
const chart = new Chart();
const saved = new Saved(editor, toast);
let running = null;
let query = null;
let trail = null;
let frame = 0;
let user = null;

/** Another statement would take its place, and its outcome would never be shown. */
const isChanging = () => Boolean(running) && api.mayBeChange(query.sql, trail?.last);

function redraw() {
  frame ||= requestAnimationFrame(() => {
    frame = 0;
    const hasTable = Boolean(trail?.last?.columns.length);
    byId('results').hidden = byId('export').disabled = !hasTable;
    const [isInexact, missing] = [hasTable && trail.last.state !== 'exact', hasTable && trail.missingGroup()];
    byId('focus').disabled = !(isInexact && trail.followedGroup());
    byId('carry-on').hidden = !isInexact || Boolean(running) || api.mayBeChange(query.sql, trail.last);
    byId('run').disabled = isChanging();
    drawSource(hasTable);
    byId('unfocus').hidden = !(isInexact && query.focus);
    byId('seek').hidden = !missing;
    if (missing) byId('seek').textContent = visible(`Read on for ${missing.column} ${missing.values}`);
    // The outcome of a change is a line of text.
    const asChart = byId('as-chart').checked && !(hasTable && api.mayBeChange(query.sql, trail.last));
    [byId('grid').hidden, byId('chart').hidden] = [asChart, !asChart];
    if (running?.signal.aborted) announce('thin', 'Cancelling', 'unless the change is being committed');
    else if (trail?.last) drawVerdict(trail, query);
    if (hasTable) [plot, grid, ...(asChart ? [chart] : [])].forEach((part) => part.draw(trail));
  });
}

/** Rows must not pass for those of the SQL that has since been typed above them. */
function drawSource(hasTable) {
  byId('source').hidden = !hasTable || editor.text.trim() === query.sql.trim();
  if (byId('source').hidden) return;
  byId('source-time').textContent = trail.began.toLocaleTimeString();
  byId('source-sql').textContent = query.sql.trim();
}

function run() {
  // An error's line and column count from the start of the editor.
  const sql = editor.text.trimEnd();
  if (!sql || isChanging()) return;
  editor.dismissCompletions();
  query = {
    sql,
    until: chosenTarget(),
    ...deciding(),
    max_rows: Number(byId('max-rows').value),
    in_view: grid.rowsInView(),
    max_step: byId('slowly').checked ? 0.01 : undefined,
  };
  trail = new Trail();
  if (user) remember(user.name, sql.trim());
  announce('thin', 'Starting', '');
  follow();
}

/** Runs the query from its trail's end. The clock does not count the time for which it stood still. */
async function follow() {
  running?.abort();
  const mine = (running = new AbortController());
  const began = performance.now() - (trail.moments.at(-1)?.ms ?? 0);
  const wasEnded = trail.last?.state;
  trail.trouble = null;
  const isUnanswered = () => running === mine && trail && !trail.last;
  setTimeout(() => isUnanswered() && announce('waiting', 'Starting', 'the coordinator has yet to answer'), FIRST_LINE_MS);
  byId('cancel').disabled = false;
  redraw();
  try {
    for await (const update of api.updates(query, mine.signal, trail.last)) {
      if (running !== mine) return;
      const isTooLate = mine.signal.aborted && update.state === 'exact';
      const notice = isTooLate ? 'It was too late to cancel: the statement took effect.' : update.notice;
      trail.add({ ...update, notice }, performance.now() - began);
      redraw();
    }
  } catch (error) {
    const cancelled = mine.signal.aborted && error.name === 'AbortError';
    // What was shown still stands if the query merely could not be carried on.
    if (running === mine && wasEnded && !cancelled) {
      trail.last = { ...trail.last, state: wasEnded };
      trail.trouble = `It could not carry on: ${error.message}`;
    } else if (running === mine) showEnd(error, cancelled);
  }
  if (running !== mine) return;
  running = null;
  byId('cancel').disabled = true;
  redraw();
  await refresh();
}

function cancel() {
  running?.abort();
  redraw();
}

/** To the chosen error if the chosen groups may not be there yet, and otherwise to exact. */
function carryOn() {
  const [until, error] = [chosenTarget(), trail.last.relative_error ?? Infinity];
  const [rule, { judged }] = [deciding(), trail.last];
  const isSameRule = Object.entries(rule).every(([name, value]) => `${value}` === `${judged[name]}`);
  const hasMetIt = typeof until === 'string' ? until === query.until && trail.last.state === 'stopped' : until >= error;
  const isThere = hasMetIt && isSameRule && !judged.focus;
  Object.assign(query, rule, {
    until: until && !isThere ? until : undefined,
    max_rows: Number(byId('max-rows').value),
    focus: undefined,
  });
  follow();
}

/** The query keeps its focus if it has to be resumed. One that has ended carries on. */
async function focus(group) {
  const [asked, earlier] = [query, query.focus];
  query.focus = group;
  if (!running) {
    query.until = chosenTarget();
    return follow();
  }
  try {
    await api.focus(trail.last.query_id, group);
    toast(`Reading first for ${group.values}.`);
  } catch ({ message, transient }) {
    if (transient === false) asked.focus = earlier;
    toast(message);
  }
}

/** A small group is sent only while it is named, so those that were sought before stay named. */
function besideFocus({ column, values }) {
  const earlier = query.focus?.column === column ? query.focus.values : [];
  return { column, values: [...new Set([...earlier, ...values])].slice(-MOST_FOCUSED) };
}

async function unfocus() {
  query.focus = undefined;
  // The bounds that are shown are the focused group's, so a query that has stopped is judged afresh.
  if (!running) return follow();
  await api.focus(trail.last.query_id, null).catch(({ message }) => toast(message));
}

function showEnd(error, cancelled) {
  if (cancelled && trail.last) {
    trail.last = { ...trail.last, state: 'cancelled' };
  } else if (trail.last?.rows.length && (error.transient !== false || trail.last.disconnected)) {
    // An outage casts no doubt on the last estimate, as an error in the query would.
    trail.last = { ...trail.last, state: 'interrupted' };
    trail.trouble = error.message;
  } else {
    trail = null;
    const word = error instanceof api.UnknownOutcome ? 'Outcome unknown' : 'Failed';
    announce(...(cancelled ? ['thin', 'Cancelled', ''] : ['failed', word, '', error.message]));
    if (!cancelled) editor.markError(query.sql, error.message);
  }
  redraw();
}

/** The controls that say how far a query is carried on. */
const STOPPING_RULE = ['until', 'largest', 'deciding', 'max-rows', 'width'];

/** Leaving the page cancels a query that is running. It is kept as one that the analyst has cancelled. */
function keepWork() {
  if (!user || !api.token()) return;
  // An earlier estimate may have left the draft no room.
  keepStopped(user.name, null);
  keepDraft(user.name, editor.text);
  const last = trail?.last;
  if (!last || last.state === 'exact' || api.mayBeChange(query.sql, last)) return;
  keepStopped(user.name, {
    query,
    last: { ...last, state: api.isFinal(last) ? last.state : 'cancelled' },
    began: trail.began,
    ms: trail.moments.at(-1).ms,
    controls: STOPPING_RULE.map((id) => byId(id).value),
  });
}

function restoreWork(name) {
  const [draft, stopped] = [draftOf(name), stoppedOf(name)];
  const isOtherLink = draft === null && editor.text && editor.text.trim() !== stopped?.query.sql.trim();
  if (draft !== null) editor.text = draft;
  if (!stopped || isOtherLink || query) return;
  STOPPING_RULE.forEach((id, at) => (byId(id).value = stopped.controls[at] ?? ''));
  [query, trail] = [stopped.query, new Trail()];
  trail.began = new Date(stopped.began);
  trail.add(stopped.last, stopped.ms);
  redraw();
}

async function refresh() {
  try {
    if (!byId('cluster-page').hidden) return drawCluster(await api.status(AbortSignal.timeout(STATUS_MS)), toast);
    const me = await api.me();
    // The editor and the result are the last user's.
    if (user && user.name !== me.name) return location.reload();
    if (!user) restoreWork(me.name);
    user = me;
    byId('me').textContent = visible(me.name);
    const drawTables = ({ tables }) => {
      editor.learn([...tables, ...me.views.map((name) => ({ name, columns: [] }))]);
      drawSidebar(tables, me.views, editor, me.name);
    };
    await Promise.all([api.status().then(drawTables), saved.draw(me)]);
  } catch (error) {
    if (error.code !== 'unauthenticated') return drawUnreachable(error);
    await askToSignIn();
  }
}

function showPage(name) {
  byId('cluster-page').replaceChildren();
  for (const page of ['query', 'cluster']) {
    byId(`${page}-page`).hidden = page !== name;
    byId(`show-${page}`).ariaCurrent = page === name;
  }
  return refresh();
}

/** A link carries the query, never the token, and opening it runs nothing. */
async function share() {
  const link = { sql: editor.text, until: byId('until').value, largest: byId('largest').value };
  if (byId('width').value) link.width = byId('width').value;
  if (byId('deciding').value) link.columns = byId('deciding').value;
  history.replaceState(null, '', `#${new URLSearchParams(link)}`);
  expireLink();
  toast((await copy(location.href)) ? 'Link copied.' : 'The link is in the address bar.');
}

async function copyToken() {
  if (await copy(api.token())) return toast('Token copied. It is BALLPARK_TOKEN, or a PostgreSQL password.');
  prompt('Your token', api.token());
}

/** A page without TLS may not. */
const copy = (text) =>
  navigator.clipboard?.writeText(text).then(
    () => true,
    () => false,
  );

let toastTimer;

function toast(text) {
  byId('toast').textContent = text;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => {
    byId('toast').textContent = '';
  }, 3000);
}

function openLink() {
  takeFromAddress();
  expireLink();
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.has('sql')) editor.text = link.get('sql');
  chooseTarget(link.get('until'), link.get('largest'), link.get('width'), link.get('columns'));
  refresh();
}

editor.onChange(() => {
  if (user) keepDraft(user.name, editor.text);
  drawSource(!byId('results').hidden && Boolean(trail));
});
byId('run').onclick = run;
byId('cancel').onclick = cancel;
byId('export').onclick = () => download(trail);
byId('carry-on').onclick = carryOn;
byId('focus').onclick = () => focus(trail.followedGroup());
byId('unfocus').onclick = unfocus;
// Whoever asks about nearly all the groups wants to see them.
byId('largest').onchange = () => deciding().share && (byId('max-rows').selectedIndex = byId('max-rows').length - 1);
byId('seek').onclick = () => focus(besideFocus(trail.missingGroup()));
byId('as-chart').onchange = redraw;
byId('copy-token').onclick = copyToken;
byId('share').onclick = share;
byId('show-query').onclick = () => showPage('query');
byId('show-cluster').onclick = () => showPage('cluster');
wireUpload(refresh);
addEventListener('pagehide', keepWork);
wireSession(() => showPage('query').then(() => editor.view.focus()));
addEventListener(
  'keydown',
  (event) => {
    if (document.querySelector('dialog[open]') || byId('query-page').hidden) return;
    if (event.key === 'Escape' && event.target !== byId('find') && !editor.takesEscape()) cancel();
    if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      event.stopPropagation();
      if (!event.repeat) run();
    }
  },
  { capture: true },
);
// A double click presses a button once. Its second click would repeat a change, or land on whichever button has
// taken the first one's place.
addEventListener(
  'click',
  (event) => {
    if (event.detail > 1 && event.target.closest('button')) {
      event.preventDefault();
      event.stopPropagation();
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
