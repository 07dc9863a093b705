// The trace file. Its checksum covers the text that write_trace() gives for the trace, so a file may be
// reformatted, or have its line endings changed, and still be read.
//
// A step in a file is "KIND ACTOR WHICH REQUEST". language/tables/steps.h has each kind's name and actor.
// REQUEST is for `sample` and `land`: the position among the end's unacknowledged requests. WHICH is:
//
//   thread                      the arm of a `choose`; how far `any`'s value lies above its least; how many
//                               values a load goes back under Arm; or which end of a shared queue is polled
//   fetch, sample, land,        the word
//   acknowledge
//   commit_store, place, drain  the position in the store buffer, the placement queue or the device queue
//   overtake, execute,          the position among the end's packets in flight, its atomics that have yet to
//   accept_stale                run, or its stale packets
//   no_receive_by_fault         0 for a loss, 1 for a link failure
//   deny                        1 if a stale packet has the wrong key
//   fall_silent                 the position among the adapter's ends that are not `reliable`
//   a time-out under `srd`      the position among the end's unacknowledged requests
//   other steps of `srd`        the piece; for `complete_any`, its request's last
//   steps of `ud`               the position among the end's datagrams in flight
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/json_limits.h"
#include "language/frontend.h"
#include "reference/trace/step_text.h"
#include "reference/trace/trace.h"

namespace ringcheck {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kTraceFormat = "ringcheck-trace";
constexpr size_t kMaxTraceNesting = 8;

std::string compact(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

std::string steps_text(const std::vector<Step>& steps) {
  std::vector<std::string> words;
  words.reserve(steps.size());
  for (const Step step : steps) words.push_back('"' + step_text(step) + '"');
  return fmt::format("[{}]", fmt::join(words, ", "));
}

// All that the checksum covers.
std::string body_text(const Trace& trace) {
  const Violation& violation = trace.violation;
  const Json stated = {{"kind", name_of(violation.kind)},
                       {"message", violation.message},
                       {"file", violation.where.file},
                       {"line", violation.where.line},
                       {"column", violation.where.column}};
  std::string groups;
  for (const std::vector<Step>& group : trace.groups) {
    groups += (groups.empty() ? "\n  " : ",\n  ") + steps_text(group);
  }
  const std::string packed =
      trace.packed.empty() ? "" : fmt::format(" \"packed\": {},\n", compact(trace.packed));
  const std::string cycle =
      trace.cycle.empty() ? "" : fmt::format(",\n \"cycle\": {}", steps_text(trace.cycle));
  const std::string raised =
      trace.variant.raised.empty() ? "" : fmt::format(" \"raised\": {},\n", compact(trace.variant.raised));
  const uint32_t fabric = trace.variant.fabric;
  return (fabric == kFirstFabric
              ? ""
              : fmt::format(" \"build\": {},\n \"fabric\": {},\n", compact(trace.build), fabric)) +
         raised +
         fmt::format(
             " \"violation\": {},\n \"depth\": {},\n \"variant\": {},\n \"opening\": {},\n{} \"steps\": "
             "[{}],\n"
             " \"closing\": {}{}",
             compact(stated), trace.depth(), compact(trace.variant), steps_text(trace.opening), packed,
             groups, steps_text(trace.closing), cycle);
}

int least_version(const Trace& trace) {
  if (trace.variant.fabric == kFirstFabric) return 1;
  if (!trace.variant.raised.empty()) return 4;
  return trace.packed.empty() && trace.cycle.empty() ? 2 : 3;
}

std::string checksum_of(std::string_view body) {
  const XXH128_hash_t hash = XXH3_128bits(body.data(), body.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

ViolationKind violation_named(std::string_view name) {
  const auto* found = std::ranges::find(kViolationNames, name);
  if (found == kViolationNames.end()) {
    reject_trace("it has an unknown kind of violation");
  }
  return static_cast<ViolationKind>(found - kViolationNames.begin());
}

uint32_t number_at(const Json& object, const char* key) {
  const Json& value = object.at(key);
  if (!value.is_number_unsigned() || value.get<uint64_t>() > UINT32_MAX) {
    reject_trace(fmt::format("`{}` is not a whole number of 32 bits", key));
  }
  return value.get<uint32_t>();
}

std::vector<Step> parse_steps(const Json& json) {
  std::vector<Step> steps;
  for (const Json& step : json.get_ref<const Json::array_t&>()) {
    steps.push_back(parse_step(step.get_ref<const std::string&>()));
  }
  return steps;
}

// Under `arm`, a thread can have a further step if some `abort` is avoidable. Version 5 of the fabric decided
// that from the shape of the code, and only a trace's steps tell what it found.
bool took_aborts_as_sure(const Trace& trace) {
  const auto has_abort = [](const Variant::File& file) {
    return file.text.find("abort") != std::string::npos;
  };
  if (trace.variant.fabric != 5 || std::ranges::none_of(trace.variant.files, has_abort)) return false;
  const Program program = build_program(trace.variant);
  if (program.cpu != Cpu::kArm || !has_avoidable(program, Code::kAbort)) return false;
  try {
    replay(program, trace);
    return false;
  } catch (const ReplayError&) {
    return true;
  }
}

Trace parse_trace(std::string_view text) {
  const Json json = Json::parse(text);
  if (!json.is_object() || json.value("format", Json()) != kTraceFormat) {
    reject_trace(fmt::format("its `format` is not \"{}\"", kTraceFormat));
  }
  const uint32_t version = number_at(json, "version");
  if (version < 1 || version > kTraceFormatVersion) {
    reject_trace(fmt::format("it has format version {}, and this ringcheck reads versions 1 to {}", version,
                             kTraceFormatVersion));
  }
  const Json& stated = json.at("violation");
  Trace trace{
      .variant = json.at("variant").get<Variant>(),
      .opening = parse_steps(json.at("opening")),
      .closing = parse_steps(json.at("closing")),
      .violation = {violation_named(stated.at("kind").get<std::string>()),
                    stated.at("message").get<std::string>(),
                    {number_at(stated, "file"), number_at(stated, "line"), number_at(stated, "column")}}};
  trace.build = version == 1 ? "" : json.at("build").get<std::string>();
  trace.variant.fabric = version == 1 ? kFirstFabric : number_at(json, "fabric");
  if (trace.variant.fabric < kFirstFabric || trace.variant.fabric > kFabricVersion) {
    reject_trace(
        fmt::format("it was found on version {} of the fabric, and this ringcheck knows versions {} to {}",
                    trace.variant.fabric, kFirstFabric, kFabricVersion));
  }
  trace.variant.raised = json.value("raised", std::vector<std::string>());
  trace.packed = json.value("packed", std::vector<std::string>());
  if (trace.violation.kind == ViolationKind::kStarved) trace.cycle = parse_steps(json.at("cycle"));
  for (const std::string& block : trace.packed) trace.packed_depth += count_packed_groups(block);
  for (const Json& group : json.at("steps").get_ref<const Json::array_t&>()) {
    trace.groups.push_back(parse_steps(group));
  }
  // This compares the checksum, and also finds anything that parsing passed over.
  if (const std::string written = write_trace(trace); written != text && json != Json::parse(written)) {
    reject_trace("its checksum does not match, so it was damaged or edited");
  }
  return trace;
}

}  // namespace

std::string write_trace(const Trace& trace) {
  const std::string body = body_text(trace);
  return fmt::format("{{\"format\": \"{}\",\n \"version\": {},\n \"checksum\": \"{}\",\n{}}}\n", kTraceFormat,
                     least_version(trace), checksum_of(body), body);
}

Trace read_trace(std::string_view text) {
  if (text.size() > kMaxTraceBytes) {
    reject_trace(fmt::format("it is larger than {} MiB", kMaxTraceBytes >> 20));
  }
  if (const auto excess = json_excess(text, kMaxTraceNesting)) reject_trace("it " + *excess);
  try {
    Trace trace = parse_trace(text);
    trace.variant.aborts_are_sure = took_aborts_as_sure(trace);
    return trace;
  } catch (const Json::parse_error& error) {
    reject_trace(fmt::format("it is not JSON from byte {} on", error.byte));
  } catch (const Json::exception& error) {
    const std::string_view what = error.what();
    reject_trace(what.substr(what.find(' ') + 1));  // Without the library's tag.
  } catch (const ReplayError&) {
    throw;
  } catch (const InputError& error) {
    reject_trace(error.what());
  }
}

}  // namespace ringcheck
