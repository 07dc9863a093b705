// The form that takes a token.
import { html } from "../trace/dom.js";
import { checkToken, saveToken } from "./api.js";
import { field } from "./parts.js";
import { sentence } from "./words.js";

export function signInForm(reason, signedIn) {
  // The input has no name, so that no submission of the form can put it in an address.
  const token = html("input", { id: "token", type: "password", required: "", autocomplete: "off" });
  const stay = html("input", { id: "stay", type: "checkbox" });
  const refusal = html("p", { class: "error", role: "alert" }, reason && sentence(reason));
  const form = html("form", { id: "sign-in" },
    html("h1", {}, "Sign in"),
    html("p", {}, "An administrator makes your token with ", html("code", {}, "ringcheck token NAME"),
      ". If you started this cluster with ", html("code", {}, "ringcheck up"), ", yours is in ",
      html("code", {}, "credentials/token"), " in its folder."),
    field("Token", token),
    html("label", {}, stay, " Stay signed in on this browser"),
    refusal,
    html("button", { class: "primary" }, "Sign in"));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const text = token.value.trim();
    try {
      if (!/^[ -~]+$/.test(text)) throw new Error("that is not a token: it has characters that none has");
      await checkToken(text);
      saveToken(text, stay.checked);
      signedIn();
    } catch (error) {
      refusal.textContent = sentence(error.message);
    }
  });
  return form;
}
