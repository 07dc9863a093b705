// What is on show lives in the address's fragment, as "#/workers?state=away". So every view can be
// bookmarked, and the browser's Back button works.
import { queryString } from "./api.js";

export function currentRoute() {
  const [, path, query] = location.hash.match(/^#?\/?([^?]*)(.*)$/);
  return { path, query: Object.fromEntries(new URLSearchParams(query)) };
}

export function linkTo(path, query = {}) {
  return `#/${path}${queryString(query)}`;
}

export function go(path, query) {
  location.hash = linkTo(path, query);
}
