#include "reference/stuck/loose_fabric.h"

#include "language/evaluate.h"
#include "reference/fabric/rules.h"

namespace ringcheck {

LooseFabric::LooseFabric(const Program& program, const State& start)
    : program_(program), start_(start), types_(program.words), words_(program.words), ends_(program.ends()) {
  for (const Array& array : program.arrays)
    std::fill_n(types_.begin() + array.first, array.size, &array.type);
  for (uint32_t address = 0; address < program.words; ++address) write(address, start.memory[address]);
  for (const ThreadState& thread : start.threads) {
    for (const OldValue& old : thread.old_values) write(old.address, old.value);
  }
  for (uint32_t pool = 0; pool < start.receives.size(); ++pool) {
    if (start.receives[pool] != 0) post_receive(pool);
  }
  for (EndId id = 0; id < program.ends(); ++id) {
    const EndState& end = start.ends[id];
    ends_[id].notices.insert(end.notices.begin(), end.notices.end());
    for (const Completion& completion : end.completions)
      ends_[id].completions.emplace(completion.status, completion.id);
    for (const Revocation& revocation : end.revocations) revoke(revocation.region);
    if (end.has_failed() || end.rejoining || end.displaced || rules::is_refused(program, start, id)) fail(id);
  }
}

bool LooseFabric::can_give(Code test, EndId end, bool answer) const {
  if (!answer) return test != Code::kFailed || !stays_in_error(end);
  if (test == Code::kHasCompletion) return !ends_[end].completions.empty();
  if (test == Code::kHasNotice) return !ends_[end].notices.empty();
  return (test != Code::kFailed && test != Code::kDrained) || failing_pairs_.contains(end / 2);
}

// A full send queue of a stated size stays full until something frees a place.
bool LooseFabric::can_post(EndId end) const {
  const QueuePair& pair = program_.queue_pair_of(end);
  return !pair.states_depth || send_places(start_.ends[end]) < pair.depth ||
         !start_.ends[end].requests.empty() || polled_ends_.contains(end) || failing_pairs_.contains(end / 2);
}

// In a quiet state, all that is under way stands behind a notice that has no receive.
void LooseFabric::resume_waiting_requests() {
  for (EndId id = 0; id < program_.ends(); ++id) {
    for (const Request& request : start_.ends[id].requests) post(id, request);
    for (const Packet& packet : start_.ends[id].in_flight) {
      if (is_write(packet.verb) && !packet.arrived && !is_blocked(id)) write(packet.address, packet.value);
      if (packet.notice && start_.ends[id].forestalled != 0) add(ends_[peer_of(id)].notices, *packet.notice);
    }
  }
}

void LooseFabric::write(uint32_t address, int64_t value) {
  if (const std::optional<int64_t> fitted = fit(*types_[address], value)) add(words_[address], *fitted);
}

void LooseFabric::reset(EndId end) {
  add(reset_pairs_, end / 2);
  fail(end);
}

void LooseFabric::post(EndId end, const Request& request) {
  const QueuePair& pair = program_.queue_pair_of(end);
  if ((request.notice && (pair.rnr_fails || pair.is_srd())) ||
      revoked_regions_.contains(request.grant.region) ||
      rules::has_wrong_key(start_, request.verb, request.grant))
    fail(end);
  if (failing_pairs_.contains(end / 2)) {
    for (const Status error :
         {Status::kRetryExceeded, Status::kFlushed, Status::kRnrExceeded, Status::kAccess})
      add(ends_[end].completions, {error, request.id});
  }
  if (stays_in_error(end) || is_blocked(end)) return;
  const bool arrives =
      !stays_in_error(peer_of(end)) && (pair.reliable || start_.failed_paths[pair.path] != kPathCut);
  if (arrives) serve(end, request);
  if (request.signaled && (arrives || pair.is_ud())) add(ends_[end].completions, {Status::kOk, request.id});
}

bool LooseFabric::stays_in_error(EndId end) const {
  return start_.ends[end].error && !reset_pairs_.contains(end / 2);
}

bool LooseFabric::lacks_receives(EndId end) const {
  const QueuePair& pair = program_.queue_pair_of(end);
  const uint32_t pool = program_.pool_of(end);
  if (pool != kNone && !filled_pools_.contains(pool)) return true;
  return pair.states_notices && start_.ends[end].notices.size() >= program_.notice_places(end) &&
         !receiving_ends_.contains(end) && !failing_pairs_.contains(end / 2);
}

// Whether its oldest packet waits for ever for a receive, and nothing can pass that.
bool LooseFabric::is_blocked(EndId end) const {
  const std::vector<Packet>& packets = start_.ends[end].in_flight;
  return !packets.empty() && packets.front().notice && lacks_receives(peer_of(end)) &&
         !program_.queue_pair_of(end).any_arrival && !failing_pairs_.contains(end / 2);
}

void LooseFabric::copy(uint32_t from, uint32_t to) {
  for (const int64_t value : words_[from]) write(to, value);
}

void LooseFabric::serve(EndId end, const Request& request) {
  if (request.notice && !lacks_receives(peer_of(end))) add(ends_[peer_of(end)].notices, *request.notice);
  if (is_send(request.verb) && request.grant.region != kNone) revoke(request.grant.region);
  for (uint32_t word = 0; word < request.data.size(); ++word) {
    const Datum& datum = request.data[word];
    if (is_write(request.verb) && datum.stage == Datum::kHeld) write(request.remote + word, datum.value);
    if (has_source(request.verb)) copy(request.local + word, request.remote + word);
    if (is_read(request.verb)) copy(request.remote + word, request.local + word);
  }
  if (!is_atomic(request.verb)) return;
  copy(request.remote, request.local);
  const Packet atomic{.verb = request.verb, .value = request.operand, .expected = request.expected};
  for (const int64_t old : Values(words_[request.remote]))
    write(request.remote, rules::update_of(atomic, old).value_or(old));
}

}  // namespace ringcheck
