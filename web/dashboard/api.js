// Calls the API of docs/api.md on the coordinator that served the page. The token travels only in a header.

const TOKEN = "ringcheck-token";
// How long a coordinator may be silent. An answer that keeps coming may take any time.
const [READ_SILENCE_MS, WORK_SILENCE_MS] = [8000, 60000];
const NO_ANSWER = { code: "unreachable", message: "the coordinator does not answer" };
const STATUS_OF_CODE = {
  bad_request: 400, bad_variant: 400, unauthorized: 401, forbidden: 403, not_found: 404, key_conflict: 409,
  overtaken: 412, too_large: 413, busy: 429, internal: 500, unavailable: 503, tls_required: 503,
  fate_unknown: 504, store_full: 507,
};
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

// `code` is the API's, or "unreachable" if there was no answer.
export class ApiError extends Error {
  constructor({ code, message, index }) {
    super(message);
    Object.assign(this, { code, index });
  }

  // Only the API's own refusal tells that. A proxy may say anything.
  get savedNothing() {
    return ["bad_request", "bad_variant", "unauthorized", "forbidden", "key_conflict", "too_large", "busy",
            "unavailable", "tls_required", "store_full"].includes(this.code);
  }

  // Whether the same request may succeed later.
  get passing() {
    return ["unreachable", "unavailable", "fate_unknown", "busy"].includes(this.code);
  }
}

export function savedToken() {
  return sessionStorage.getItem(TOKEN) ?? localStorage.getItem(TOKEN);
}

export function saveToken(token, beyondThisTab) {
  (beyondThisTab ? localStorage : sessionStorage).setItem(TOKEN, token);
}

export function forgetToken() {
  sessionStorage.removeItem(TOKEN);
  localStorage.removeItem(TOKEN);
}

let bookmarkKey = null;

// A copy of a cluster must not get its original's bookmark, though one tunnel may lead to both.
export function useBookmarkOf({ coordinators }) {
  bookmarkKey = `ringcheck-bookmark ${coordinators.map(({ host, api_port: port }) => `${host}:${port}`)}`;
}

function keepBookmark(key, bookmark) {
  try {
    if (bookmark) localStorage.setItem(key, bookmark);
  } catch (error) {
    if (error.name !== "QuotaExceededError") throw error;
  }
}

// Leaves out the parameters that are empty.
export function queryString(parameters) {
  const text = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();
  return text && `?${text}`;
}

async function call(route, { body, headers, token = savedToken(), silenceMs = READ_SILENCE_MS } = {}) {
  const silence = new AbortController();
  let [timer, refusal] = [0, null];
  const heard = () => {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), silenceMs);
  };
  const key = bookmarkKey;
  const bookmark = key && localStorage.getItem(key);
  const watch = new TransformStream({ transform(chunk, next) { heard(); next.enqueue(chunk); } });
  try {
    heard();
    const response = await fetch(`api/v1/${route}`, {
      method: body ? "POST" : "GET",
      body: body && stringify(body),
      headers: { ...headers, ...bookmark && { Bookmark: bookmark }, Authorization: `Bearer ${token}` },
      signal: silence.signal,
    });
    if (key) keepBookmark(key, response.headers.get("Bookmark"));
    const text = await new Response(response.body.pipeThrough(watch)).text();
    if (response.ok) return text;
    refusal = { ...JSON.parse(text).error, status: response.status };
  } catch {
    refusal = null;
  } finally {
    clearTimeout(timer);
  }
  const isTheApis = refusal && STATUS_OF_CODE[refusal.code] === refusal.status &&
    typeof refusal.message === "string";
  throw new ApiError(isTheApis ? refusal : NO_ANSWER);
}

// An integer that a double cannot hold, such as a 64-bit parameter, becomes a string.
function parse(text) {
  return JSON.parse(text.replace(STRING_OR_NUMBER, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${token}"` : token));
}

// A BigInt becomes a number with all its digits.
export function stringify(value) {
  return JSON.stringify(value, (_, part) => typeof part === "bigint" ? { "": [`${part}`] } : part)
    .replace(/\{"":\["(\d+)"\]\}/g, "$1");
}

export function getText(route) {
  return call(route, { silenceMs: WORK_SILENCE_MS });
}

export async function get(route, parameters = {}) {
  return parse(await call(route + queryString(parameters)));
}

export async function post(route, body, headers) {
  return parse(await call(route, { body, headers, silenceMs: WORK_SILENCE_MS }));
}

// Throws ApiError unless the cluster accepts the token.
export async function checkToken(token) {
  await call("cluster", { token });
}
