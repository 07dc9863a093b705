// The button that cancels a job.
import { html } from "../trace/dom.js";
import { confirmAndPost } from "./confirm.js";

// Null unless the job is unfinished and the token may cancel it.
export function cancelButton(job, cluster) {
  const allowed = cluster.admin || (cluster.user === job.user && !cluster.read_only);
  if (job.state === "finished" || !allowed) return null;
  const label = `Cancel job ${job.job}`;
  return html("button", { "data-cancel": job.job, "data-about": `${job.user}'s ${job.file}`,
                          "aria-label": label }, "Cancel");
}

export function handleCancels(root, refresh) {
  root.addEventListener("click", async ({ target }) => {
    const { cancel, about } = target.dataset;
    if (!cancel) return;
    await confirmAndPost({
      question: `Cancel job ${cancel}?`,
      consequence: `${about} will end as incomplete, and what it has searched so far is thrown away.`,
      verb: "Cancel the job",
    }, "cancel", { jobs: [cancel] });
    refresh();
  });
}
