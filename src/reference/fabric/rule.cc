#include "reference/fabric/rule.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "reference/fabric/rules.h"

namespace ringcheck::rules {

uint32_t usual_choices(const Attempt& at) {
  const EndState& end = at.end();
  // clang-format off
  switch (kSteps[at.step.kind].subject) {
    case StepRow::kNoRequest: case StepRow::kOldestPacket: return 1;
    case StepRow::kItem: return end.placement.size();
    case StepRow::kUnexecuted: return end.unexecuted.size();
    case StepRow::kStalePacket: return end.stale.size();
    case StepRow::kAnyPacket: return end.in_flight.size();
    case StepRow::kPiece: case StepRow::kDatagram: return end.pieces.size();
    case StepRow::kNextToSend: case StepRow::kAnyRequest: case StepRow::kOldestRequest: break;
  }
  // clang-format on
  const uint32_t request = request_of(at.state, at.step);
  return request < end.requests.size() ? std::max<size_t>(end.requests[request].data.size(), 1) : 0;
}

uint32_t usual_request(const Attempt& at, const Tracked& tracked) {
  if (!is_of_end(at.step.kind)) {
    return kNone;
  }
  const EndNumbers& end = tracked.ends[at.step.actor];
  // clang-format off
  switch (kSteps[at.step.kind].subject) {
    case StepRow::kNoRequest: return kNone;
    case StepRow::kOldestPacket: return (end.pieces.empty() ? end.in_flight : end.pieces).front();
    case StepRow::kItem: return end.placement[at.step.which];
    case StepRow::kUnexecuted: return end.unexecuted[at.step.which];
    case StepRow::kStalePacket: return end.stale[at.step.which];
    case StepRow::kAnyPacket: return end.in_flight[at.step.which];
    case StepRow::kPiece: case StepRow::kDatagram: return end.pieces[at.step.which];
    case StepRow::kNextToSend: case StepRow::kAnyRequest: case StepRow::kOldestRequest: break;
  }
  // clang-format on
  return end.requests[request_of(at.state, at.step)];
}

Subject usual_subject(const Attempt& at) {
  const Step step = at.step;
  const StepRow& row = kSteps[step.kind];
  if (row.subject == StepRow::kItem) {
    const Pending& item = at.end().placement[step.which];
    return {"", item.kind == Pending::kNotice ? kNone : item.address, item.value};
  }
  if (row.subject != StepRow::kNextToSend && row.subject != StepRow::kAnyRequest &&
      row.subject != StepRow::kOldestRequest) {
    return {};
  }
  const Request& request = at.end().requests[request_of(at.state, step)];
  const Access words = kVerbs[request.verb].words;
  Subject subject{name_of(request.verb)};
  if (const int roles = (row.words.reads & words.reads) | (row.words.writes & words.writes);
      roles != 0 && !has_landed(request)) {
    subject.address = ((roles & Access::kLocal) != 0 ? request.local : request.remote) + step.which;
    subject.value = reads_memory(step.kind)
                        ? adapter_reads(at.fabric, at.state, scene_of(step), subject.address)
                        : request.data[step.which].value;
  }
  return subject;
}

const Rule& rule_of(StepKind kind) {
  static const auto by_kind = [] {
    std::array<const Rule*, kSteps.kSize> rules{};
    for (const std::span<const Rule> file :
         {kThreadRules, kRequestRules, kNoticeRules, kReceiveRules, kFaultRules, kFailedRules, kResetRules,
          kStrayRules, kRegionRules, kDeviceRules, kSrdRules, kUdRules, kCrashRules}) {
      for (const Rule& rule : file) {
        ensure(rules[static_cast<size_t>(rule.kind)] == nullptr, "no step has two literal rules");
        rules[static_cast<size_t>(rule.kind)] = &rule;
      }
    }
    for (const StepKind each : kSteps) {
      ensure((rules[static_cast<size_t>(each)] != nullptr) == is_literal(each),
             "each literal step has a rule");
    }
    return rules;
  }();
  return *by_kind[static_cast<size_t>(kind)];
}

}  // namespace ringcheck::rules
