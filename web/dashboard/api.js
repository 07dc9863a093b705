// Calls the API of docs/api.md on the coordinator that served the page. The token travels only in a header.

const TOKEN = "ringcheck-token";
const READ_TIMEOUT_MS = 8000;
const WRITE_TIMEOUT_MS = 60000;

// `code` is the API's, or "unreachable" if there was no answer.
export class ApiError extends Error {
  constructor({ code, message, index }) {
    super(message);
    Object.assign(this, { code, index });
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

// Leaves out the parameters that are empty.
export function queryString(parameters) {
  const text = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();
  return text && `?${text}`;
}

async function call(route, { body, token = savedToken() } = {}) {
  let refusal;
  try {
    const response = await fetch(`api/v1/${route}`, {
      method: body ? "POST" : "GET",
      body: body && JSON.stringify(body),
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(body ? WRITE_TIMEOUT_MS : READ_TIMEOUT_MS),
    });
    if (response.ok) return await response.text();
    refusal = (await response.json()).error;
  } catch {
    refusal = { code: "unreachable", message: "the coordinator does not answer" };
  }
  throw new ApiError(refusal);
}

export function getText(route) {
  return call(route);
}

export async function get(route, parameters = {}) {
  return JSON.parse(await call(route + queryString(parameters)));
}

export async function post(route, body) {
  return JSON.parse(await call(route, { body }));
}

// Throws ApiError unless the cluster accepts the token.
export async function checkToken(token) {
  await call("cluster", { token });
}
