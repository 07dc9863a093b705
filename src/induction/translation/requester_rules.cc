// docs/fabric.md: "1. Post", "7. Acknowledge", and the completions of "An end in error".
//
// A request is taken to be acknowledged only when its completion is polled. So a completion may be there as
// soon as its request is posted, and may be missing at any time. A post never waits for room here, which only
// adds runs; that it could wait for ever is an alarm.
#include "induction/translation/quiet.h"
#include "induction/translation/rule.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kRetryStatus = 1;
constexpr int64_t kAccessStatus = 4;

void check_room(const Counters& counters, const Action& action, Command& command) {
  const EndId end = action.picked;
  const QueuePair& pair = counters.program.queue_pair_of(end);
  const std::string here = counters.values.at(action.at->where);
  if (pair.overflows) {
    command.alarm(counters.errors.held(end) >= pair.depth, "a post to a full send queue" + here);
  } else {
    command.alarm(may_stay_full(counters, end, counters.errors.can_fail(end)),
                  "a post that may wait for ever" + here);
  }
}

// Each request that awaits its poll may come to have a completion, if it is signaled or its end can fail.
void check_completion_queue(const Counters& counters, const Action& action, Command& command) {
  const uint32_t queue = counters.program.completion_queue_of(action.picked);
  if (queue == kNone) return;
  Term most;
  for (const EndId end : counters.program.completion_queues[queue].ends) {
    const Log& log = counters.logs[end];
    most = most + (counters.errors.can_fail(end)
                       ? counters.errors.held(end)
                       : counters.logs.signaled(log.posted) - counters.logs.signaled(log.polled));
  }
  command.alarm(most > counters.program.completion_queues[queue].size,
                "more completions than their queue holds" + counters.values.at(action.at->where));
}

// Inline words are checked at the post. So are sources here, though the program checks them later.
void take_words(const Counters& counters, const Action& action, uint32_t site, Command& command) {
  const Entries& entry = counters.logs.entries(site);
  const bool reads = is_read(action.at->post.verb);
  const std::vector<Cell> targets =
      counters.survey.cells_of(reads ? action.local : action.word, entry.values.size());
  const std::vector<Cell> sources =
      counters.survey.cells_of(reads ? action.word : action.local, entry.values.size());
  std::vector<Update> fields;
  for (size_t word = 0; word < targets.size(); ++word) {
    const Term value = sources.empty() ? action.values[word]
                       : reads         ? counters.memory.fetch(command, sources[word])
                                       : counters.memory.load(command, action.thread, sources[word]);
    fields.push_back({entry.values[word],
                      counters.memory.fitted(command, targets[word].location, value, action.at->where)});
  }
  if (!entry.slot.constant()) fields.push_back({entry.slot, targets[0].cursor});
  if (!entry.source_slot.constant()) fields.push_back({entry.source_slot, sources[0].cursor});
  command.set(std::move(fields));
}

// Of the site's entry in the views' fields.
Term id_of(const Counters& counters, uint32_t site) {
  return counters.logs.entries(site).id + counters.sites.all()[site].id_tag;
}

// No signaled request lies between `polled` and the entry in the views' fields.
Formula is_first_signaled(const Counters& counters, EndId end) {
  const Log& log = counters.logs[end];
  const Point before = counters.logs.before_entry(log.polled);
  Formula is_first = true;
  for (const uint32_t site : log.sites) {
    const uint32_t sum = counters.logs.entries(site).signaled;
    if (sum != kNone) is_first = is_first && equal(before.at(sum), log.polled.at(sum));
  }
  return is_first;
}

// "Its requests can still succeed" if they were accepted, but no `OK` follows an error completion.
Command poll_success(const Counters& counters, EndId end, uint32_t site) {
  const Point& polled = counters.logs[end].polled;
  const Point after = counters.logs.after_entry(polled, site, true);
  const Entries& entry = counters.logs.entries(site);
  return Command()
      .assume(counters.errors.health(end) < Errors::kErrorPolled)
      .pick(entry.unpolled[1], is_first_signaled(counters, end) &&
                                   counters.errors.may_be_accepted(end, counters.logs.position(end)) &&
                                   counters.replies.are_answered(end, after))
      .then(Logs::move(polled, after))
      .set({{counters.results.value, 0}, {counters.results.id, id_of(counters, site)}});
}

// The first error completion is of any request before which all signaled ones are polled. Each later one is
// of the next request.
std::vector<Command> failed_requests(const Counters& counters, const Action& action, bool is_first) {
  const EndId end = action.picked;
  const Log& log = counters.logs[end];
  const Errors& errors = counters.errors;
  std::vector<Command> ways;
  if (!action.takes_id) {
    const auto is_unsignaled = [&](uint32_t site) { return counters.sites.all()[site].is_ever[0]; };
    Command command;
    const Term position = is_first && std::ranges::any_of(log.sites, is_unsignaled)
                              ? command.choose(errors.released(end), counters.logs.count(log.posted) - 1)
                              : errors.released(end);
    return {command.then(errors.release(end, position))};
  }
  const Term position = counters.logs.position(end);
  for (const uint32_t site : log.sites) {
    for (const uint32_t view : counters.logs.entries(site).unpolled) {
      if (view == kNone) continue;
      ways.push_back(
          Command()
              .pick(view, is_first ? is_first_signaled(counters, end) : equal(position, errors.released(end)))
              .then(errors.release(end, position))
              .set(counters.results.id, id_of(counters, site)));
    }
  }
  return ways;
}

}  // namespace

// An earlier post only lets the fabric and the peer do more, and takes its place sooner. But one that waits
// for room can come to wait for ever later, when a rival takes the receive that an earlier notice needs.
Alternatives post_rule(const Counters& counters, const Action& action) {
  const uint32_t number = counters.sites.site_of(action);
  const Site& site = counters.sites.all()[number];
  const Entries& entry = counters.logs.entries(number);
  Command command;
  check_room(counters, action, command);
  if (site.writes()) take_words(counters, action, number, command);
  if (site.results != kNone) {
    take_words(counters, action, site.results, command);
    command.then(counters.logs.append(site.results, false));
  }
  if (site.notice) command.set(entry.payload, Sites::payload_of(action.notice, *site.notice));
  if (!entry.id.constant()) command.set(entry.id, action.id - site.id_tag);
  if (!entry.stores.constant()) {
    command.set(entry.stores,
                counters.logs.count(counters.logs[counters.sites.store_log(action.thread)].posted));
  }
  command.then(counters.regions.post(action, number))
      .then(counters.replies.post(action, number))
      .then(counters.logs.append(number, action.signaled));
  if (site.notice) command.then(counters.receives.note_post(action.picked));
  check_completion_queue(counters, action, command);
  const auto is_shared = [&](uint32_t source) {
    return counters.survey.use_of(source).others_use(action.thread);
  };
  const bool can_be_shut_out = !counters.program.queue_pair_of(action.picked).overflows &&
                               counters.receives.rivals_of(action.picked).size() > 1;
  const bool moves =
      !can_be_shut_out && entry.key.constant() && site.results == kNone &&
      is_alone_in(counters, action,
                  {Code::kPost, Code::kHasRoom, Code::kClose, Code::kFailed, Code::kDrained}) &&
      !(site.has_sources() && std::ranges::any_of(site.locals, is_shared));
  return {{command, moves ? Mover::kEarlier : Mover::kNeither}};
}

Alternatives poll_rule(const Counters& counters, const Action& action) {
  const EndId end = action.picked;
  const Errors& errors = counters.errors;
  const bool is_alone =
      is_alone_in(counters, action, {Code::kPost, Code::kPoll, Code::kHasCompletion, Code::kHasRoom});
  Alternatives ways;
  for (const uint32_t site : counters.logs[end].sites) {
    if (counters.logs.entries(site).unpolled[1] == kNone) continue;
    ways.push_back({poll_success(counters, end, site), is_alone ? Mover::kLater : Mover::kNeither});
  }
  if (counters.logs[end].sites.empty()) return ways;
  for (const Command& finding : errors.find(end)) {
    // The first status tells why the end failed.
    for (const auto& [is_first, status] : {std::pair(true, kRetryStatus),
                                           {true, kFlushedStatus},
                                           {true, kRefusedStatus},
                                           {true, kAccessStatus},
                                           {false, kFlushedStatus}}) {
      if (is_first && status == kFlushedStatus && !errors.can_stop_itself(end)) continue;
      for (const Command& failure : failed_requests(counters, action, is_first)) {
        Command command = Command(finding).assume(errors.held(end) > 0 &&
                                                  (status != kAccessStatus || errors.may_be_denied(end)) &&
                                                  (status != kRefusedStatus || errors.may_be_refused(end)));
        command.assume(equal(errors.health(end), is_first ? Errors::kInError : Errors::kErrorPolled))
            .then(failure);
        if (is_first) command.then(counters.replies.drop_results(end));
        ways.push_back({command.set(counters.results.value, status)});
      }
    }
  }
  return ways;
}

// If no signaled request awaits its poll, a completion is an error's.
Alternatives has_completion_rule(const Counters& counters, const Action& action) {
  const EndId end = action.picked;
  const Formula awaits = awaits_signaled(counters, end);
  const bool is_alone = is_alone_in(counters, action, {Code::kPoll});
  Alternatives ways = {
      {answer(counters, false), Mover::kBoth},
      {answer(counters, true, awaits), is_alone ? Mover::kLater : Mover::kNeither, is_alone}};
  for (const Command& finding : counters.errors.find(end)) {
    ways.push_back({answer(counters, true, !awaits && counters.errors.held(end) > 0).then(finding)});
  }
  return ways;
}

// Under `frees = ack`, fewer places may be taken than `held` says.
Alternatives has_room_rule(const Counters& counters, const Action& action) {
  const QueuePair& pair = counters.program.queue_pair_of(action.picked);
  const Formula is_full = counters.errors.held(action.picked) >= pair.depth;
  return {{answer(counters, false, is_full),
           is_alone_in(counters, action, {Code::kPost, Code::kPoll}) ? Mover::kBoth : Mover::kNeither},
          {answer(counters, true, !pair.holds_places() || !is_full),
           is_alone_in(counters, action, {Code::kPost}) ? Mover::kLater : Mover::kNeither}};
}

}  // namespace ringcheck::induction
