// What is in the editor, kept for as long as the tab so that a reload loses nothing.

export const forgetDraft = () => sessionStorage.removeItem('draft');

export function keepDraft(user, sql) {
  try {
    sessionStorage.setItem('draft', JSON.stringify({ user, sql, link: location.hash }));
  } catch {
    // It does not fit, and an older one must not come back in its place.
    forgetDraft();
  }
}

/** It is newer than the link that was in the address when it was typed, but not than any other. */
export function draftOf(user) {
  const draft = JSON.parse(sessionStorage.getItem('draft'));
  if (draft?.user === user && draft.link === location.hash) return draft.sql;
  forgetDraft();
  return null;
}
