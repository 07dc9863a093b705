#include "job/in_place.h"

#include "job/final_progress.h"
#include "job/plan.h"
#include "job/threads.h"

namespace ringcheck {

JobVerdict decided_in_place(const Program& program, uint64_t max_states) {
  const Errands errands;
  JobPlan plan(std::make_shared<const Program>(program), {.limits = {.max_states = max_states},
                                                          .second_search = false,
                                                          .tries_wraps = false,
                                                          .hunts = false,
                                                          .induces = false});
  for (;;) {
    const Search& due = plan.due();
    const ThreadOptions options{.limits = due.limits, .final_progress = final_progress(*due.program)};
    JobPlan::Step step =
        plan.is_alone() ? plan.search_alone(errands)
                        : plan.next(search_on_threads(compile(*due.program, due.compile), options), errands);
    if (auto* verdict = std::get_if<JobVerdict>(&step)) return std::move(*verdict);
    plan = plan.after(std::get<NextSearch>(step));
  }
}

}  // namespace ringcheck
