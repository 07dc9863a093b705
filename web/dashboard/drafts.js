// The drafts that users have not submitted, kept in this browser. Each tab works on one of its user's, and
// goes on with it after a reload.
const newId = () => crypto.getRandomValues(new Uint32Array(2)).join("-");

export class Drafts {
  constructor(user) {
    this.prefix = `ringcheck-draft ${JSON.stringify(user)} `;
    this.key = sessionStorage.getItem(this.prefix) ?? this.prefix + newId();
  }

  use(key) {
    this.key = key;
    sessionStorage.setItem(this.prefix, key);
  }

  // From now on this tab leaves its draft to whichever has it open too.
  fork() {
    this.use(this.prefix + newId());
  }

  read(key = this.key) {
    return JSON.parse(localStorage.getItem(key));
  }

  // Throws if the browser has no room.
  save(draft) {
    localStorage.setItem(this.key, JSON.stringify(draft));
    this.use(this.key);
  }

  discard(key = this.key) {
    localStorage.removeItem(key);
  }

  others() {
    return Object.keys(localStorage).filter((key) => key.startsWith(this.prefix) && key !== this.key).sort();
  }
}
