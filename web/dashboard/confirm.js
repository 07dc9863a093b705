// Asks before an action that changes the cluster, and shows why if the cluster refuses it.
import { byId } from "../trace/dom.js";
import { post } from "./api.js";
import { sentence } from "./words.js";

// Resolves when the dialog closes, whether or not the request was sent.
export function confirmAndPost({ question, consequence, verb }, route, body, headers) {
  const dialog = byId("confirm");
  const proceed = byId("proceed");
  byId("question").textContent = question;
  byId("consequence").textContent = consequence;
  byId("refusal").textContent = "";
  proceed.textContent = verb;
  proceed.onclick = async () => {
    const action = proceed.onclick;
    const refusal = await post(route, body, headers).then(() => null, (error) => sentence(error.message));
    if (proceed.onclick !== action) return;  // The dialog has gone on to another question.
    if (refusal) byId("refusal").textContent = refusal;
    else dialog.close();
  };
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
}
