// Queries that are saved under a name, in the cluster: for oneself, or for a group.

import * as api from './api.js';
import { byId, element, visible } from './dom.js';
import { chooseRule, chosenTarget, deciding } from './target.js';

const audience = (team) => (team === 'public' ? 'everybody' : team);

/** Shows a dialog until it is closed. */
function isConfirmed(id) {
  const dialog = Object.assign(byId(id), { returnValue: '' });
  dialog.showModal();
  return new Promise((answer) => (dialog.onclose = () => answer(dialog.returnValue === 'confirm')));
}

export class Saved {
  /** The one that the editor's text was made from, which saving offers to replace. */
  opened = null;
  /** Unless the user says who sees it, a query that is replaced stays shared as it was. */
  hasChosenTeam = false;

  constructor(editor, toast) {
    Object.assign(this, { editor, toast });
    byId('save').onclick = () => this.ask();
    byId('team').onchange = () => (this.hasChosenTeam = true);
    byId('query-name').oninput = () => this.offerTeam();
    editor.onChange((isAllNew) => isAllNew && (this.opened = null));
  }

  async draw(me) {
    this.me = me;
    const queries = await api.saved();
    byId('saved').replaceChildren(...queries.map((query) => this.entry(query)));
    if (!queries.length) byId('saved').append('None yet.');
  }

  entry(query) {
    const isMine = query.owner === this.me.name;
    const whose = isMine ? (audience(query.team) ?? '') : query.owner;
    const open = () => {
      [this.editor.text, this.opened] = [query.sql, query];
      chooseRule(query);
    };
    const remove = async () => {
      const sharing = query.team ? ` It is seen by ${audience(query.team)}.` : '';
      byId('deleting-question').textContent = visible(`Delete your query ${query.name}?${sharing}`);
      if (await isConfirmed('deleting')) await this.attempt(api.unsave(query.name), `Deleted ${query.name}.`);
    };
    return element(
      'div',
      {},
      element(
        'button',
        { title: query.sql, onclick: open },
        element('small', {}, visible(whose)),
        visible(query.name),
      ),
      isMine
        ? element('button', { ariaLabel: `Delete ${query.name}`, title: 'Delete', onclick: remove }, '×')
        : '',
    );
  }

  /** A team goes with the name of the query that was shared with it, and never with a new one. */
  offerTeam() {
    if (this.hasChosenTeam) return;
    const isOpened = this.opened?.owner === this.me.name && this.opened.name === byId('query-name').value.trim();
    byId('team').value = (isOpened && this.opened.team) || '';
  }

  async ask() {
    if (!this.editor.text.trim()) return this.toast('There is no query to save.');
    const teams = [
      ['', 'Only me'],
      ...this.me.groups.map((group) => [group, group]),
      ['public', 'Everybody'],
    ];
    byId('team').replaceChildren(...teams.map(([value, text]) => element('option', { value }, text)));
    const own = this.opened?.owner === this.me.name ? this.opened : {};
    [byId('query-name').value, this.hasChosenTeam] = [own.name ?? '', false];
    this.offerTeam();
    if (await isConfirmed('saving')) await this.save().catch(({ message }) => this.toast(message));
  }

  async save() {
    const name = byId('query-name').value.trim();
    const query = { sql: this.editor.text, until: chosenTarget(), ...deciding(), team: byId('team').value || null };
    // The list on the page lacks what another tab has saved since.
    const old = (await api.saved()).find((one) => one.owner === this.me.name && one.name === name);
    if (old) {
      if (!this.hasChosenTeam) query.team = old.team;
      const [before, after] = [old, query].map((one) => audience(one.team) ?? 'you alone');
      const sharing = before === after ? `still be seen by ${after}` : `be seen by ${after}, instead of ${before}`;
      byId('replacing-question').textContent = visible(`Replace your query ${name}? It will ${sharing}.`);
      byId('replaced-sql').textContent = old.sql;
      if (!(await isConfirmed('replacing'))) return;
    }
    this.opened = { ...query, name, owner: this.me.name };
    return this.attempt(api.save(name, { ...query, replace: Boolean(old) }), `Saved as ${name}.`);
  }

  async attempt(change, success) {
    this.toast(await change.then(() => success).catch(({ message }) => message));
    await this.draw(this.me);
  }
}
