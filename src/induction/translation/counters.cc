#include "induction/translation/counters.h"

namespace ringcheck::induction {

Counters::Counters(const Values& values, const Survey& survey, const Results& results,
                   const std::vector<Tracking>& trackings, System& system)
    : program(values.program()),
      values(values),
      survey(survey),
      results(results),
      sites(values, survey),
      logs(values, survey, sites, trackings, system),
      errors(program, survey, logs, system),
      regions(values, survey, sites, logs, errors, system),
      receives(values, sites, logs, errors, system),
      memory(values, survey, sites, logs, errors, regions, system),
      replies(values, sites, logs, errors, regions, memory, system) {
  for (const Stream& stream : program.streams)
    delivered.push_back(system.add_counter("delivered." + stream.name));
  for (const Action* action : survey.actions()) {
    if (action->at->code != Code::kBeginSettle || settling.contains(action->thread)) continue;
    const std::string& name = program.threads[action->thread].name;
    settling[action->thread] = {system.add_control(name + ".seals"),
                                system.add_counter(name + ".acknowledged")};
  }
  // What a sealed log has not placed is of no more account.
  for (uint32_t site = 0; site < sites.all().size(); ++site) {
    const uint32_t end = sites.all()[site].log;
    if (end >= program.ends()) continue;
    Formula& present = system.views[logs.entries(site).waiting].present;
    present = present && (!errors.is_sealed(end) || logs.position(end) < logs.count(logs[end].placed));
  }
}

}  // namespace ringcheck::induction
