#include "compiler/layout/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/pfr/core.hpp>

#include "base/error.h"
#include "compiler/compile.h"
#include "language/crashes.h"
#include "language/doorbells.h"
#include "language/failures.h"
#include "language/frontend.h"
#include "language/sequences.h"
#include "language/signals.h"
#include "language/tables/stages.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

Range range_of(const Type& type) { return {type.low, type.high}; }
Range range_of_bits(uint32_t bits) {
  return {0, bits == 0 ? 0 : static_cast<int64_t>(UINT64_MAX >> (64 - bits))};
}
void include(Range& range, const Type& type) { range.include(type.low, type.high); }

void place_counter(Column& column, int64_t highest, Packer& packer, size_t component) {
  column = Column(Range(0, highest));
  packer.add(column, component);
}

void add_grant(const Program& program, const Post& post, Queue& queue) {
  if (post.region != kNone) {
    queue.range(Part::kRegion).include(0, post.region + 1);
  }
  if (post.key != kNone) {
    include(queue.range(Part::kKey), program.exprs[post.key].range);
  }
}

int64_t revoke_bits_of(const Program& program, uint32_t region) {
  int64_t bits = 0;
  for (const Thread& thread : program.threads) {
    if (region != kNone && thread.host == program.regions[region].host) bits |= thread.revoke_bit;
  }
  return bits;
}

// Widens the items of a direction for one post, and gives how many items the post makes.
uint32_t add_items(const Program& program, const Post& post, DirectionLayout& layout) {
  Range& values = layout.items.range(Part::kValue);
  const auto target = [&](Item kind) {
    layout.item_kinds.add(kind);
    layout.targets.add(program, post.remote.array);
    layout.items.range(Part::kStrict).include(0, post.strict ? 1 : 0);
    layout.items.range(Part::kAwaited).include(0, revoke_bits_of(program, post.region));
    include(values, program.arrays[post.remote.array].type);
  };
  add_grant(program, post, layout.items);
  uint32_t items = 1;
  if (is_write(post.verb)) {
    target(Item::kWord);
    items = post.words + (post.notice == kNone ? 0 : 1);
  }
  if (has_source(post.verb)) {
    layout.item_kinds.add(Item::kSource);
    layout.sources.add(program, post.local.array);
    include(values, program.arrays[post.local.array].type);
  } else if (is_sampled(post.verb)) {
    layout.item_kinds.add(Item::kProbe);
  } else if (is_atomic(post.verb)) {
    target(Item::kUpdate);
    layout.item_kinds.add(atomic_item(post.verb));
    include(values, program.exprs[post.values.back()].range);
    if (post.values.size() > 1) {
      include(layout.items.range(Part::kExpected), program.exprs[post.values.front()].range);
    }
  }
  if (post.notice != kNone) {
    layout.item_kinds.add(Item::kNotice);
    layout.item_kinds.add(is_send(post.verb) ? Item::kNotice : Item::kImmediate);
    include(values, program.exprs[post.notice].range);
    include(layout.notices.range(Part::kValue), program.exprs[post.notice].range);
  }
  return items;
}

// Likewise for the unacknowledged requests.
uint32_t add_dues(const Plan& plan, EndId end, const Post& post, DirectionLayout& layout) {
  const Program& program = plan.program;
  const Due due = first_due(plan, end, post);
  layout.due_kinds.add(due);
  include(layout.requests.range(Part::kSignaled), program.exprs[post.signaled].range);
  if (plan.usage.ends[end].ids_read) {
    include(layout.requests.range(Part::kId), program.exprs[post.id].range);
  }
  if (due == Due::kFlush || due == Due::kExecuteOnly ||
      (has_local(due) && plan.directions[end].lands_early)) {
    layout.due_kinds.add(plan.directions[end].fences ? Due::kReply : Due::kNothing);
  }
  if (plan.directions[end].late_errors) {
    layout.due_kinds.add(Due::kNothing);
  }
  if (post.covers != 0) {
    layout.requests.range(Part::kExpected)
        .include(0, post.remote.array == kNone ? 0 : addresses_of(program, post.remote, 1).second);
    layout.requests.range(Part::kPlaces).include(0, post.covers);
    layout.requests.range(Part::kPersists).include(0, post.persists ? 1 : 0);
  }
  if (due == Due::kSample) {
    layout.sampled.add(program, post.remote.array);
    add_grant(program, post, layout.requests);
  }
  if (has_local(due)) {
    layout.due_kinds.add(Due::kResult);
    layout.results.add(program, post.local.array);
    include(layout.requests.range(Part::kValue), program.arrays[post.remote.array].type);
  }
  return due == Due::kSample ? post.words : 1;
}

void lay_out_loans(const Plan& plan, EndId end, DirectionLayout& layout, Packer& packer, size_t component) {
  layout.loans.range(Part::kPlaces) = Range(0, 0);
  for (const Post* post : plan.usage.ends[end].posts) {
    if (post->local.array != kNone) {
      layout.lent.add(plan.program, post->local.array);
      layout.loans.range(Part::kPlaces).include(0, post->words);
    }
  }
  layout.loans.range(Part::kLocal) = layout.lent.range();
  layout.loans.lay_out(plan.program.queue_pair_of(end).depth, packer, component);
}

// Under `srd`, `requests` keeps only ids. A notice among the items has its write's span in kAddress and
// kExpected.
void lay_out_pieces(const Plan& plan, EndId end, uint32_t placeable, DirectionLayout& layout, Packer& packer,
                    size_t component) {
  const Program& program = plan.program;
  Queue& pieces = layout.pieces;
  uint32_t longest = 0;
  pieces.range(Part::kValue) = layout.items.range(Part::kValue);
  for (const Post* post : plan.usage.ends[end].posts) {
    const bool has_imm = is_write(post->verb) && post->notice != kNone;
    longest = std::max(longest, post->words + (has_imm ? 1 : 0));
    layout.items.range(Part::kExpected).include(0, has_imm ? post->words : 0);
    if (is_read(post->verb)) {
      layout.sampled.add(program, post->remote.array);
      layout.results.add(program, post->local.array);
      include(pieces.range(Part::kValue), program.arrays[post->remote.array].type);
      pieces.range(Part::kAhead) = Range(0, placeable);
    }
  }
  pieces.range(Part::kKind) = Range(0, static_cast<int64_t>(PieceStage::kRefused));
  pieces.range(Part::kStrict) = Range(0, plan.directions[end].resends ? 1 : 0);
  pieces.range(Part::kLast) = Range(longest > 1 ? 0 : 1, 1);
  pieces.range(Part::kAddress) =
      Range(0, std::max<int64_t>({layout.targets.size(), layout.sampled.size(), 1}) - 1);
  pieces.range(Part::kLocal) =
      Range(0, std::max<int64_t>({layout.sources.size(), layout.results.size(), 1}) - 1);
  const QueuePair& queue_pair = program.queue_pair_of(end);
  const bool paths_fail = program.link_failures + program.nic_failures > 0;
  const uint32_t late =
      queue_pair.reliable ? 0 : std::min(queue_pair.unplaced, paths_fail ? UINT32_MAX : program.loss);
  pieces.lay_out((queue_pair.depth + late) * longest, packer, component);
  place_counter(layout.timed_out, plan.directions[end].shows_time_outs ? 1 : 0, packer, component);
  place_counter(layout.late_pieces, int64_t{late} * longest, packer, component);
  layout.completions.range(Part::kKind) = Range(0, layout.item_kinds.has(Item::kNotice) ? kRnrExceeded
                                                   : plan.can_fail[end]                 ? kFlushed
                                                                                        : 0);
}

void lay_out_completions(const Plan& plan, EndId end, DirectionLayout& layout, Packer& packer,
                         size_t component) {
  const QueuePair& queue_pair = plan.program.queue_pair_of(end);
  const EndUsage& usage = plan.usage.ends[end];
  const uint32_t depth = plan.directions[end].used ? queue_pair.depth : 0;
  const bool can_fail = plan.can_fail[end];
  const auto counter = [&](Column& column, int64_t highest) {
    place_counter(column, highest, packer, component);
  };
  const bool holds_places = queue_pair.holds_places() && layout.requests.range(Part::kSignaled).low == 0;
  const bool completes = can_fail || layout.requests.range(Part::kSignaled).high != 0;
  layout.completions.range(Part::kId) = layout.requests.range(Part::kId);
  layout.completions.range(Part::kPlaces) = Range(1, holds_places ? queue_pair.depth : 1);
  layout.completions.lay_out(completes ? depth : 0, packer, component);
  counter(layout.failures, can_fail ? depth : 0);
  counter(layout.first_failure, usage.posts_keys()                    ? failure_code(kAccess)
                                : plan.directions[end].can_be_refused ? failure_code(kRnrExceeded)
                                : can_fail && depth > 0               ? 1
                                                                      : 0);
  const bool sends_late = usage.posts_any(has_source) || plan.directions[end].fences || queue_pair.is_srd();
  counter(layout.sending, plan.directions[end].late_errors && sends_late ? depth : 0);
  counter(layout.vanished,
          plan.directions[end].late_errors && queue_pair.is_srd() && has_step(plan.program, Code::kDrained)
              ? 1
              : 0);
  counter(layout.denied, usage.posts_keys() ? 1 : 0);
  counter(layout.unsignaled, holds_places ? depth : 0);
  counter(layout.places, depth);
  for (Column* column : {&layout.silent, &layout.fading}) {
    counter(*column, can_fall_silent(plan.program, end) && (depth > 0 || usage.resets()) ? 1 : 0);
  }
  for (Column* column : {&layout.dying, &layout.serving}) {
    counter(*column, can_die(plan.program, end) ? 1 : 0);
  }
  counter(layout.gave_up, plan.directions[end].late_errors && plan.directions[end].lands_early ? 1 : 0);
}

void lay_out_unexecuted(const Plan& plan, EndId end, uint32_t placeable, DirectionLayout& layout,
                        Packer& packer, size_t component) {
  const QueuePair& queue_pair = plan.program.queue_pair_of(end);
  const bool resets = plan.usage.ends[end].resets() || plan.program.strays(end).copies != 0;
  const bool abandons = plan.can_fail[peer_of(end)] || plan.usage.ends[peer_of(end)].resets();
  const uint32_t most = !plan.directions[end].defers_atomics ? 0
                        : resets                             ? queue_pair.most_unexecuted()
                                                             : queue_pair.depth;
  for (const Part part : {Part::kKind, Part::kAddress, Part::kValue, Part::kExpected, Part::kAwaited}) {
    layout.unexecuted.range(part) = layout.items.range(part);
  }
  layout.unexecuted.range(Part::kAhead) = Range(0, placeable);
  layout.unexecuted.range(Part::kStale) = Range(0, resets || abandons ? 1 : 0);
  layout.unexecuted.range(Part::kEndsConnection) = layout.items.range(Part::kEndsConnection);
  layout.unexecuted.range(Part::kPlaces) = Range(0, plan.directions[end].mixes_connections ? placeable : 0);
  layout.unexecuted.lay_out(most, packer, component);
  place_counter(layout.abandoned, abandons ? most : 0, packer, component);
  if (leaves_orphans(plan.program, end)) {
    place_counter(layout.orphans, kRightOrphans, packer, component);
    layout.orphan_turns = Column(Range(0, most + 1), plan.program.regions.size() + 1);
    packer.add(layout.orphan_turns, component);
  }
}

void set_request_ranges(const Plan& plan, EndId end, uint32_t most_dues, uint32_t placeable,
                        DirectionLayout& layout) {
  layout.requests.range(Part::kKind) = layout.due_kinds.range();
  layout.requests.range(Part::kLast) = Range(most_dues > 1 ? 0 : 1, 1);
  layout.requests.range(Part::kAddress) = layout.sampled.range();
  layout.requests.range(Part::kLocal) = layout.results.range();
  layout.requests.range(Part::kAhead) = Range(0, layout.item_kinds.has(Item::kProbe) ? placeable : 0);
  layout.requests.range(Part::kDeviceAhead) =
      Range(0, plan.directions[end].reads_device
                   ? device_queue_size(plan.program, plan.program.host_of(peer_of(end)))
                   : 0);
}

void set_unseen_ranges(const Program& program, EndId end, DirectionLayout& layout) {
  const QueuePair& queue_pair = program.queue_pair_of(end);
  const Range unseen = range_of_bits(unseen_bits(program, end));
  (queue_pair.has_pieces() ? layout.pieces : layout.items).range(Part::kUnseen) = unseen;
  layout.requests.range(Part::kUnseen) = queue_pair.is_ud() ? unseen : Range();
}

// Gives how many requests can be forestalled.
uint32_t lay_out_strays(const Plan& plan, EndId end, DirectionLayout& layout, Packer& packer,
                        size_t component) {
  const Strays strays = plan.directions[end].used ? plan.program.strays(end) : Strays();
  const bool gets_old_answers = strays.are_followed && plan.usage.ends[end].resets();
  const uint32_t forestalled =
      gets_old_answers && strays.are_plain ? plan.program.queue_pair_of(end).copies : 0;
  for (const Part part : kPartsOfPacket) {
    layout.copies.range(part) = layout.items.range(part);
  }
  layout.copies.range(Part::kLast) = layout.items.range(Part::kLast);
  if (layout.item_kinds.has(Item::kImmediate)) {
    layout.copies.range(Part::kSignaled) = Range(0, 1);
    layout.copies.range(Part::kId) = layout.items.range(Part::kValue);
  }
  layout.copies.range(Part::kAhead) = Range(0, static_cast<int64_t>(Precursor::kCopy));
  layout.copies.range(Part::kStale) = Range(0, 1);
  layout.copies.lay_out(strays.copies, packer, component);
  place_counter(layout.has_strays, strays.are_kept ? 1 : 0, packer, component);
  place_counter(layout.has_more_copies, strays.copies != 0 ? 1 : 0, packer, component);
  place_counter(layout.has_old_answers, gets_old_answers ? 1 : 0, packer, component);
  place_counter(layout.precursor,
                strays.are_followed  ? static_cast<int64_t>(Precursor::kCopy)
                : strays.peer_resets ? static_cast<int64_t>(Precursor::kGone)
                                     : 0,
                packer, component);
  place_counter(layout.forestalled, forestalled, packer, component);
  return forestalled;
}

void lay_out_notices_and_settles(const Plan& plan, EndId end, uint32_t notices, uint32_t placeable,
                                 DirectionLayout& layout, Packer& packer, size_t component) {
  layout.notices.lay_out(layout.item_kinds.has(Item::kNotice) ? notices : 0, packer, component);
  const uint32_t delayed = plan.directions[end].late_notices ? notices : 0;
  place_counter(layout.delayed, delayed, packer, component);
  layout.revocations.range(Part::kRegion) = layout.items.range(Part::kRegion);
  layout.revocations.range(Part::kAhead) = Range(0, delayed);
  const bool revokes_late =
      plan.usage.ends[end].posts_revocations() && !plan.program.queue_pair_of(end).ordered_landing;
  layout.revocations.lay_out(revokes_late ? delayed : 0, packer, component);
  for (const uint32_t thread : plan.usage.ends[peer_of(end)].settlers()) {
    place_counter(layout.settles[thread], placeable, packer, component);
    place_counter(layout.settle_atomics[thread], layout.unexecuted.capacity(), packer, component);
    place_counter(layout.settle_notices[thread], delayed, packer, component);
  }
}

void lay_out_direction(const Plan& plan, EndId end, DirectionLayout& layout, Packer& packer,
                       size_t component) {
  const QueuePair& queue_pair = plan.program.queue_pair_of(end);
  const uint32_t depth = plan.directions[end].used ? queue_pair.depth : 0;
  // Without writes it holds only notices, which each have a receive, behind at most one update.
  const EndUsage& usage = plan.usage.ends[end];
  const uint32_t notices = depth == 0 ? 0 : plan.program.notice_places(peer_of(end));
  const bool defers = plan.directions[end].defers_atomics;
  const bool update_needs_no_room =
      defers || (plan.directions[end].mixes_connections && usage.posts_any(is_atomic));
  const uint32_t unplaced =
      std::min(queue_pair.unplaced + (update_needs_no_room ? 1 : 0),
               usage.posts_any(is_write) ? UINT32_MAX : notices + (usage.posts_any(is_atomic) ? 1 : 0));
  uint32_t longest = 1;
  uint32_t most_dues = 1;
  for (const Post* post : plan.usage.ends[end].posts) {
    longest = std::max(longest, add_items(plan.program, *post, layout));
    most_dues = std::max(most_dues, add_dues(plan, end, *post, layout));
  }
  const auto counter = [&](Column& column, int64_t highest) {
    place_counter(column, highest, packer, component);
  };
  counter(layout.error, plan.can_fail[end] ? 1 : 0);

  const uint32_t word_places = plan.directions[end].word_places;
  if (word_places != 0) {
    layout.item_kinds.add(Item::kArrived);
  }
  // Where packets arrive in any order, `unplaced` bounds only words. Each notice has a receive.
  const bool counts_requests = word_places == 0 && !queue_pair.has_pieces();
  const uint32_t placeable = counts_requests
                                 ? unplaced * longest
                                 : word_places + (layout.item_kinds.has(Item::kNotice) ? notices : 0) +
                                       (usage.posts_any(is_atomic) ? 1 : 0);
  layout.has_long_requests = longest > 1;
  Range& values = layout.items.range(Part::kValue);
  if (const int64_t last_source = layout.sources.size() - 1; last_source > 0) {
    // A source's address is stored as an offset from the lowest value.
    const int64_t low = std::min(values.low, INT64_MAX - last_source);
    values.include(low, low + last_source);
  }
  layout.items.range(Part::kKind) = layout.item_kinds.range();
  layout.items.range(Part::kLast) = Range(longest > 1 ? 0 : 1, 1);
  layout.items.range(Part::kAddress) = layout.targets.range();
  layout.items.range(Part::kFence) = Range(0, plan.directions[end].fences ? depth : 0);
  set_unseen_ranges(plan.program, end, layout);
  if (queue_pair.is_srd()) {
    lay_out_pieces(plan, end, placeable, layout, packer, component);
  } else if (queue_pair.is_ud() && depth != 0) {
    layout.pieces.range(Part::kValue) = layout.items.range(Part::kValue);
    layout.pieces.lay_out(depth + queue_pair.unplaced, packer, component);
  }
  const uint32_t forestalled = lay_out_strays(plan, end, layout, packer, component);
  // A stale request or a copy is put among the items to be accepted.
  const uint32_t stale_requests = !usage.resets() || depth == 0 ? 0
                                  : queue_pair.reuses           ? std::max(depth, queue_pair.most_stale())
                                                                : depth;
  layout.stale = layout.items;
  layout.stale.range(Part::kFence) = Range();
  if (queue_pair.reuses) {
    layout.stale.range(Part::kStale) = Range(0, static_cast<int64_t>(StaleFit::kPassed));
    layout.stale.range(Part::kAhead) = Range(0, static_cast<int64_t>(StaleBond::kImmediate));
  }
  layout.stale.lay_out((stale_requests + forestalled) * longest, packer, component);
  counter(layout.displaced, queue_pair.reuses && depth != 0 && plan.usage.resets_either_end(end) ? 1 : 0);
  counter(layout.rejoining, usage.resets() ? 1 : 0);
  counter(layout.connection, std::max<int64_t>(last_connection(plan.program, end), 0));
  counter(layout.severed, defers && queue_pair.reuses && plan.usage.ends[peer_of(end)].resets() ? 1 : 0);
  const uint32_t in_flight = depth + forestalled + (stale_requests + layout.copies.capacity() > 0 ? 1 : 0);
  layout.items.range(Part::kEndsConnection) = Range(0, plan.directions[end].mixes_connections ? 1 : 0);
  layout.items.lay_out(in_flight * longest + placeable, packer, component);
  counter(layout.placing, placeable);
  counter(layout.placing_requests, longest > 1 && counts_requests ? unplaced : 0);
  lay_out_unexecuted(plan, end, placeable, layout, packer, component);
  lay_out_notices_and_settles(plan, end, notices, placeable, layout, packer, component);

  set_request_ranges(plan, end, most_dues, placeable, layout);
  layout.requests.lay_out(depth * most_dues, packer, component);
  counter(layout.accepted, depth * most_dues);
  counter(layout.answered, plan.directions[end].fences ? depth : 0);

  lay_out_completions(plan, end, layout, packer, component);
  if (plan.program.lends(end)) {
    lay_out_loans(plan, end, layout, packer, component);
  }
}

void lay_out_devices(const Plan& plan, Layout& layout, Packer& packer) {
  const Program& program = plan.program;
  const auto add = [&](EndId end, bool writes, uint32_t array) {
    if (writes && program.arrays[array].device) {
      DeviceLayout& device = layout.devices[first_end_of_adapter(program, end)];
      device.words.add(program, array);
      include(device.queue.range(Part::kValue), program.arrays[array].type);
    }
  };
  for (EndId end = 0; end < program.ends(); ++end) {
    for (const Post* post : plan.usage.ends[end].posts) {
      add(peer_of(end), has_target(post->verb), post->remote.array);
      add(end, has_result(post->verb), post->local.array);
    }
  }
  for (auto& [end, device] : layout.devices) {
    device.queue.range(Part::kAddress) = device.words.range();
    device.queue.range(Part::kStrict) = Range(0, 1);
    device.queue.lay_out(device_queue_size(program, program.host_of(end)), packer,
                         layout.direction_component(end));
  }
}

void lay_out_durable(const Program& program, const Array& array, DurableLayout& layout, Packer& packer,
                     size_t component) {
  int64_t writers = 0;
  for (EndId end = 0; end < program.ends(); ++end) {
    writers |=
        program.host_of(peer_of(end)) == array.host ? program.queue_pair_of(end).flush_bits[end % 2] : 0;
  }
  packer.add(layout.values = Column(range_of(array.type), array.size), component);
  packer.add(layout.writers = Column(Range(0, writers), array.size), component);
}

bool can_rest(const Plan& plan, uint32_t thread, Pc pc) {
  const Code code = plan.program.threads[thread].code[pc].code;
  if (plan.eager[thread][pc] && kInstructions[code].waits_for == 0) {
    return false;
  }
  return is_step(code) || code == Code::kEnd || code == Code::kAwait;
}

void lay_out_scalars(const Plan& plan, uint32_t thread, ThreadLayout& layout) {
  const std::vector<Variable>& variables = plan.program.threads[thread].variables;
  std::vector<std::vector<bool>> busy;  // For each column and rest.
  std::vector<uint32_t> bits;
  layout.scalar_of.assign(variables.size(), kNone);
  for (uint32_t variable = 0; variable < variables.size(); ++variable) {
    std::vector<uint32_t> live_at;
    for (uint32_t rest = 0; rest < layout.rests.size(); ++rest) {
      if (plan.liveness.live(thread, layout.rests[rest], variable)) {
        live_at.push_back(rest);
      }
    }
    if (variables[variable].size > 1 || live_at.empty()) {
      continue;
    }
    const auto free = std::ranges::find_if(busy, [&](const std::vector<bool>& column) {
      return std::ranges::none_of(live_at, [&](uint32_t rest) { return column[rest]; });
    });
    const size_t column = layout.scalar_of[variable] = free - busy.begin();
    busy.resize(std::max(busy.size(), column + 1), std::vector<bool>(layout.rests.size()));
    bits.resize(busy.size());
    bits[column] = std::max(bits[column], range_of(variables[variable].type).bits());
    for (const uint32_t rest : live_at) {
      busy[column][rest] = true;
    }
  }
  for (const uint32_t width : bits) {
    layout.scalars.emplace_back(range_of_bits(width));
  }
}

void lay_out_posts(const Plan& plan, uint32_t thread, PostBufferLayout& layout, Packer& packer,
                   size_t component) {
  const Program& program = plan.program;
  const std::set<Pc>& sites = plan.buffered_posts[thread];
  std::vector<uint32_t> bits;
  uint32_t capacity = 0;
  for (const Pc pc : sites) {
    const Instruction& at = program.threads[thread].code[pc];
    size_t slot = 0;
    for (const auto& [operand, type] : saved_operands(program, at)) {
      bits.resize(std::max(bits.size(), ++slot));
      bits[slot - 1] = std::max(bits[slot - 1], range_of(type).bits());
    }
    for (const EndId end : at.pick.ids) {
      if (!layout.places.contains(end)) {
        place_counter(layout.places[end], program.queue_pair_of(end).depth, packer, component);
        capacity += program.queue_pair_of(end).depth;
        packer.queue_width +=
            plan.widths.of(end) != 0 ? plan.widths.of(end) : program.queue_pair_of(end).depth;
      }
    }
  }
  if (!sites.empty()) {
    layout.posts.range(Part::kKind) = Range(0, std::ssize(sites) - 1);
    layout.posts.range(Part::kAhead) = Range(0, program.stores);
    layout.posts.lay_out(capacity, packer, component);
  }
  packer.queue_width = 0;
  layout.operands.resize(bits.size());
  for (size_t slot = 0; slot < bits.size(); ++slot) {
    packer.add(layout.operands[slot] = Column(range_of_bits(bits[slot]), layout.posts.width()), component);
  }
}

void lay_out_old_values(const Plan& plan, uint32_t thread, ThreadLayout& layout, Packer& packer,
                        size_t component) {
  for (const auto& [id, use] : plan.stale.of(thread)) {
    const Array& array = plan.program.arrays[id];
    const bool remembers = std::ranges::any_of(layout.rests, [&](Pc pc) { return use.remembers[pc]; });
    OldValuesLayout& old = layout.old_values[id];
    old.values.assign(remembers ? plan.program.stores : 0, Column(range_of(array.type), array.size));
    packer.add(old.counts = Column(Range(0, std::ssize(old.values)), array.size), component);
    for (Column& column : old.values) {
      packer.add(column, component);
    }
  }
  // Each date but 0 is that of a loss, and a write can add one more before they are renumbered.
  const Dates& dates = plan.stale.dates(thread);
  int64_t losses = dates.answers;
  for (const uint32_t id : dates.lost) {
    losses += std::ssize(layout.old_values.at(id).values) * plan.program.arrays[id].size;
  }
  const Range range(0, losses == 0 ? 0 : losses + 1);
  packer.add(layout.dates = Column(range, dates.cells), component);
  for (auto& [id, old] : layout.old_values) {
    for (const auto& [columns, is_kept] :
         {std::pair(&old.born, dates.born.contains(id)), std::pair(&old.lost, dates.lost.contains(id))}) {
      columns->assign(is_kept ? old.values.size() : 0, Column(range, plan.program.arrays[id].size));
      for (Column& column : *columns) {
        packer.add(column, component);
      }
    }
  }
}

void lay_out_calls(const Program& program, const Thread& thread, ThreadLayout& layout, Packer& packer,
                   size_t component) {
  for (uint32_t index = 0; layout.stores.capacity() != 0 && index < thread.buffered_calls.size(); ++index) {
    const BufferedCall& call = thread.buffered_calls[index];
    const uint32_t most = call.code != Code::kRecv             ? program.queue_pair_of(call.end).depth
                          : program.pool_of(call.end) == kNone ? program.notice_places(call.end)
                                                               : 1;
    packer.add(layout.taken[index] = Column(Range(0, most), layout.stores.capacity()), component);
  }
}

void lay_out_thread(const Plan& plan, uint32_t id, ThreadLayout& layout, Packer& packer, size_t component) {
  const Program& program = plan.program;
  const Thread& thread = program.threads[id];
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (can_rest(plan, id, pc)) {
      layout.rests.push_back(pc);
    }
    if (buffers_store(program, thread.code[pc].code)) {
      layout.stored.add(program, thread.code[pc].word.array);
      include(layout.stores.range(Part::kValue), program.arrays[thread.code[pc].word.array].type);
    }
  }
  place_counter(layout.position, std::max<int64_t>(std::ssize(layout.rests) - 1, 0), packer, component);
  lay_out_scalars(plan, id, layout);
  for (Column& column : layout.scalars) {
    packer.add(column, component);
  }
  for (uint32_t variable = 0; variable < thread.variables.size(); ++variable) {
    if (const Variable& declared = thread.variables[variable]; declared.size > 1) {
      packer.add(layout.arrays[variable] = Column(range_of(declared.type), declared.size), component);
    }
  }
  for (const uint32_t array : layout.stored.arrays()) {
    if (program.arrays[array].is_lock) {
      layout.locks.push_back(layout.stored.base(array));
    }
  }
  layout.stores.range(Part::kAddress) = layout.stored.range();
  layout.stores.range(Part::kFence) = Range(0, program.cpu == Cpu::kArm ? 1 : 0);
  layout.stores.lay_out(layout.stored.size() == 0 ? 0 : program.stores, packer, component);
  lay_out_posts(plan, id, layout.buffered, packer, component);
  lay_out_calls(program, thread, layout, packer, component);
  lay_out_old_values(plan, id, layout, packer, component);
}

const Column* telltale(const Column& column) { return &column; }
const Column* telltale(const Queue& queue) { return &queue.size_column(); }

template <typename Fields>
void add_telltales(const Fields& fields, std::vector<const Column*>& columns) {
  boost::pfr::for_each_field(fields, [&](const auto& field) { columns.push_back(telltale(field)); });
}

// `component` adds one of that name.
void lay_out_signals(const Program& program, Layout& layout, Packer& packer, const auto& component) {
  layout.unseen_receives.resize(program.doorbells.size());
  for (size_t index = 0; const Doorbell& doorbell : program.doorbells) {
    place_counter(layout.unseen_receives[index++], doorbell.receives, packer,
                  component("doorbell of " + program.queue_pair_of(doorbell.ends.front()).name));
  }
  const std::vector<SignalPlace> places = signals_of(program);
  layout.signals.resize(places.size());
  size_t next = 0;
  const auto place_up_to = [&](size_t end, const std::string& name) {
    for (const size_t owner = next < end ? component(name) : 0; next < end; ++next)
      place_counter(layout.signals[next], places[next].most, packer, owner);
  };
  for (const DeclaredTimer& timer : program.timers) place_up_to(next + 1, "timer " + timer.name);
  for (const ArmedQueue& queue : program.armed_queues)
    place_up_to(queue.due_at(queue.ends.back()) + 1,
                "events of " + program.queue_pair_of(queue.ends.front()).name);
  place_up_to(places.size(), "signals behind stores");
}

void lay_out_faults(const Program& program, Layout& layout, Packer& packer, size_t faults) {
  place_counter(layout.blanks, layout.lengths.empty() ? 0 : 1, packer, faults);
  place_counter(layout.loss, program.loss, packer, faults);
  place_counter(layout.link_failures, program.link_failures, packer, faults);
  place_counter(layout.nic_failures, program.nic_failures, packer, faults);
  place_counter(layout.crashes, program.crashes, packer, faults);
  place_counter(layout.tally, keeps_tally(program) ? program.tally.size() - 1 : 0, packer, faults);
  const int64_t paths_fail = program.link_failures + program.nic_failures > 0 ? 1 : 0;
  layout.failed_paths = Column(Range(0, paths_fail), program.paths.size());
  packer.add(layout.failed_paths, faults);
  const bool can_half_reset = std::ranges::any_of(
      layout.directions, [](const DirectionLayout& each) { return each.displaced.total_bits() != 0; });
  place_counter(layout.paths_are_cut,
                layout.lengths.empty() && !can_half_reset && !has_clock(program) ? paths_fail : 1, packer,
                faults);
}

}  // namespace

std::vector<const Column*> DirectionLayout::under_way() const {
  std::vector<const Column*> columns;
  add_telltales<UnderWayLayout>(*this, columns);
  return columns;
}

std::vector<const Column*> DirectionLayout::activity() const {
  std::vector<const Column*> columns = under_way();
  add_telltales<OwedLayout>(*this, columns);
  return columns;
}

void AddressSpace::add(const Program& program, uint32_t array) {
  if (bases_.try_emplace(array, size_).second) {
    arrays_.push_back(array);
    size_ += program.arrays[array].size;
  }
}

int64_t ThreadLayout::position_of(Pc pc) const {
  const auto found = std::ranges::lower_bound(rests, pc);
  return found != rests.end() && *found == pc ? found - rests.begin() : -1;
}

std::vector<std::pair<const ExprId*, Type>> saved_operands(const Program& program, const Instruction& post) {
  std::vector<std::pair<const ExprId*, Type>> operands;
  for_each_operand(post, [&](const ExprId& operand) {
    const bool is_data =
        is_inline(post.post.verb) &&
        std::ranges::any_of(post.post.values, [&](const ExprId& each) { return &each == &operand; });
    operands.emplace_back(
        &operand, is_data ? program.arrays[post.post.remote.array].type : program.exprs[operand].range);
  });
  return operands;
}

Due first_due(const Plan& plan, EndId end, const Post& post) {
  if (plan.program.queue_pair_of(end).is_srd()) {
    return Due::kNothing;
  }
  if (is_sampled(post.verb)) {
    return is_read(post.verb) ? Due::kSample : Due::kFlush;
  }
  if (is_atomic(post.verb) && plan.directions[end].defers_atomics) {
    return plan.result_is_dead(post.remote.array, post.local.array) ? Due::kExecuteOnly : Due::kExecute;
  }
  if (has_result(post.verb) && !plan.result_is_dead(post.remote.array, post.local.array)) {
    return Due::kResult;
  }
  return replies(post.verb) && plan.directions[end].fences ? Due::kReply : Due::kNothing;
}

Layout::Layout(const Plan& plan)
    : memory(plan.program.arrays.size()),
      threads(plan.program.threads.size()),
      directions(plan.program.ends()),
      streams(plan.program.streams.size()) {
  const Program& program = plan.program;
  Packer packer;
  const auto component = [&](std::string name) {
    components.push_back({std::move(name)});
    return components.size() - 1;
  };
  for (size_t index = 0; index < memory.size(); ++index) {
    const Array& array = program.arrays[index];
    memory[index] =
        Column(plan.usage.arrays[index].read ? range_of(array.type) : Range(array.initial, array.initial),
               array.size);
    packer.add(memory[index], component(program.hosts[array.host] + "." + array.name));
    if (array.persistent) {
      lay_out_durable(program, array, durable[index], packer, index);
    }
  }
  for (uint32_t thread = 0; thread < threads.size(); ++thread) {
    lay_out_thread(plan, thread, threads[thread], packer, component(program.threads[thread].name));
  }
  for (EndId end = 0; end < directions.size(); ++end) {
    packer.queue_width = plan.widths.of(end);
    lay_out_direction(
        plan, end, directions[end], packer,
        component(program.queue_pair_of(end).name + " from " + program.hosts[program.host_of(end)]));
  }
  packer.queue_width = 0;
  lay_out_devices(plan, *this, packer);
  for (size_t index = 0; index < streams.size(); ++index) {
    const Stream& stream = program.streams[index];
    place_counter(streams[index].delivered, stream.messages, packer, component(stream.name));
    packer.add(streams[index].seen = Column(Range(0, 1), stream.ordered ? 0 : stream.messages),
               components.size() - 1);
  }
  keys.resize(program.regions.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    const Region& region = program.regions[index];
    place_counter(keys[index], region.revocable ? Region::kKeys - 1 : 0, packer, component(region.name));
  }
  receives.resize(program.pools.size());
  for (size_t index = 0; index < receives.size(); ++index) {
    place_counter(receives[index], program.pools[index].size, packer, component(program.pools[index].name));
  }
  lengths.assign(program.sequences.size(), Column(Range(-1, kWidest)));
  turns.resize(lengths.size());
  for (size_t index = 0; index < lengths.size(); ++index) {
    packer.add(lengths[index], component("length"));
    place_counter(turns[index], 1, packer, components.size() - 1);
  }
  lay_out_signals(program, *this, packer, component);
  lay_out_faults(program, *this, packer, component("faults"));
  deeds = Column(Range(0, plan.for_cycles ? 1 : 0), kServed + program.goals.size());
  packer.add(deeds, components.size() - 1);
  log = Column(Range(INT64_MIN, INT64_MAX), plan.logged_values);
  packer.add(log, components.size() - 1);
  place_counter(logged, plan.logged_values == 0 ? 0 : plan.logged_values + 1, packer, components.size() - 1);

  words = packer.pack(components, kMaxStateBytes / sizeof(uint64_t));
  if (words * sizeof(uint64_t) > kMaxStateBytes) {
    const auto [largest, bits] = packer.largest();
    throw InputError(fmt::format(
        "{}:1: error: a state of this variant is wider than the limit of {} KiB, and its largest part is "
        "'{}', "
        "with {} bytes; use smaller arrays, types or depths",
        file_and_line(program.variant, {0, 1, 1}), kMaxStateBytes >> 10, components[largest].name, bits / 8));
  }
}

bool Layout::keeps_old_values(uint32_t array) const {
  return std::ranges::any_of(threads, [&](const ThreadLayout& thread) {
    return thread.old_values.contains(array) && !thread.old_values.at(array).values.empty();
  });
}

std::vector<uint64_t> Layout::blank_state(const Program& program) const {
  std::vector<uint64_t> state(words);
  for (size_t array = 0; array < memory.size(); ++array) {
    memory[array].initialise(state, program.arrays[array].initial);
  }
  for (size_t pool = 0; pool < receives.size(); ++pool) {
    receives[pool].initialise(state, program.pools[pool].posted);
  }
  loss.initialise(state, program.loss);
  link_failures.initialise(state, program.link_failures);
  nic_failures.initialise(state, program.nic_failures);
  crashes.initialise(state, program.crashes);
  for (const auto& [array, copy] : durable) {
    copy.values.initialise(state, program.arrays[array].initial);
  }
  for (size_t id = 0; id < threads.size(); ++id) {
    if (const Thread& thread = program.threads[id]; thread.recovers) {
      threads[id].position.initialise(state, threads[id].position_of(end_of(thread)));
    }
  }
  return state;
}

}  // namespace ringcheck::compiler
