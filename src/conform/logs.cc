#include "conform/logs.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/json_limits.h"
#include "base/printable.h"
#include "language/families.h"
#include "reference/fabric/names.h"

namespace ringcheck::conform {
namespace {

using nlohmann::json;

constexpr size_t kMostDepth = 16;
constexpr size_t kMostUnknownKeys = 16;  // That are named.

std::string subject_of(const LoggedEvent& event) { return event.qp.value_or(event.stream.value_or("")); }

bool is_integer(const json& value) {
  return value.is_number_integer() && (!value.is_number_unsigned() || value.get<uint64_t>() <= INT64_MAX);
}
bool has_type(const json& value, const std::string*) { return value.is_string(); }
bool has_type(const json& value, const bool*) { return value.is_boolean(); }
bool has_type(const json& value, const int64_t*) { return is_integer(value); }
bool has_type(const json& value, const std::vector<int64_t>*) {
  return value.is_array() && std::ranges::all_of(value, is_integer);
}

// It takes the key out of the line.
template <typename Value>
void read_key(json& line, const char* key, const char* type, std::optional<Value>& into) {
  const auto found = line.find(key);
  if (found == line.end()) return;
  if (!found->is_null() && !has_type(*found, static_cast<Value*>(nullptr)))
    throw InputError(fmt::format("\"{}\" must be {}", key, type));
  if (!found->is_null()) into = found->get<Value>();
  line.erase(found);
}

LoggedEvent parse_event(std::string_view text, bool is_last, std::set<std::string>& unknown_keys) {
  if (const std::optional<std::string> excess = json_excess(text, kMostDepth))
    throw InputError("this line " + *excess);
  json line = json::parse(text, nullptr, false);
  if (!line.is_object()) {
    throw InputError(is_last && text.starts_with('{')
                         ? "the log ends within this line; it may have been cut off"
                         : "this line is not one JSON object");
  }
  std::optional<std::string> host;
  std::optional<std::string> kind;
  LoggedEvent event;
  for (const auto& [key, into] : {std::pair("host", &host),
                                  {"event", &kind},
                                  {"thread", &event.thread},
                                  {"qp", &event.qp},
                                  {"stream", &event.stream},
                                  {"verb", &event.verb},
                                  {"remote", &event.remote},
                                  {"local", &event.local},
                                  {"status", &event.status}})
    read_key(line, key, "a string", *into);
  for (const auto& [key, into] : {std::pair("words", &event.words),
                                  {"notice", &event.notice},
                                  {"id", &event.id},
                                  {"value", &event.value}})
    read_key(line, key, "an integer", *into);
  read_key(line, "values", "a list of integers", event.values);
  read_key(line, "signaled", "true or false", event.signaled);
  for (auto key = line.begin(); key != line.end() && unknown_keys.size() < kMostUnknownKeys; ++key)
    unknown_keys.insert(key.key());
  if (!host || !kind) throw InputError(fmt::format("this event has no \"{}\"", host ? "event" : "host"));
  const auto* const known = std::ranges::find(LoggedEvent::kKinds, *kind);
  if (known == LoggedEvent::kKinds.end())
    throw InputError(fmt::format("\"event\" is '{}', but must be one of {}", printable(*kind),
                                 fmt::join(LoggedEvent::kKinds, ", ")));
  event.host = *host;
  event.kind = static_cast<LoggedEvent::Kind>(known - LoggedEvent::kKinds.begin());
  return event;
}

void require_among(const std::optional<std::string>& name, const char* what, const auto& all,
                   const auto& name_of) {
  std::vector<std::string> names;
  names.reserve(std::ranges::distance(all));
  for (const auto& each : all) names.emplace_back(std::invoke(name_of, each));
  if (!name || std::ranges::count(names, *name) != 0) return;
  constexpr size_t kMostListed = 12;
  if (names.size() > kMostListed) {
    names.resize(kMostListed);
    names.emplace_back("...");
  }
  throw InputError(fmt::format("there is no {} '{}'{}{}", what, printable(*name),
                               names.empty() ? "" : ", only ", fmt::join(names, ", ")));
}

}  // namespace

Logs::Logs(const Program& program) : program_(program), entries_(program.threads.size()) {
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (const Instruction& at : program.threads[thread].code) {
      const std::optional<LoggedEvent::Kind> kind = kind_of_event(at.code);
      for (const uint32_t id : kind ? at.pick.ids : std::vector<uint32_t>())
        abilities_.emplace(thread, kind.value(),
                           is_on_stream(at.code) ? program.streams[id].name : program.queue_pair_of(id).name);
    }
  }
}

void Logs::read(const std::string& name, std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  for (size_t number = 1; !text.empty(); ++number) {
    const size_t end = std::min(text.find('\n'), text.size());
    const std::string_view line = text.substr(0, end);
    const bool is_last = end == text.size();
    text.remove_prefix(end + (is_last ? 0 : 1));
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    std::string place = fmt::format("{}:{}", name, number);
    try {
      LoggedEvent event = parse_event(line, is_last, unknown_keys_);
      check_names(event);
      const uint32_t thread = thread_of(event);
      topics_.emplace(thread, event.kind, family_of(subject_of(event)));
      entries_[thread].push_back({std::move(event), std::move(place)});
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: error: {}", place, error.what()));
    }
  }
}

void Logs::check_names(const LoggedEvent& event) const {
  using enum Status;
  require_among(event.host, "host", program_.hosts, std::identity());
  require_among(event.thread, "thread", program_.threads, &Thread::name);
  require_among(event.qp, "queue pair", program_.queue_pairs, &QueuePair::name);
  require_among(event.stream, "stream", program_.streams, &Stream::name);
  // A wrong index is a departure, and left to the search.
  for (const std::optional<std::string>& word : {event.remote, event.local}) {
    if (word)
      require_among(family_of(*word), "word", program_.arrays,
                    [](const Array& array) { return family_of(array.name); });
  }
  require_among(event.verb, "verb", kVerbs, [](Verb verb) { return name_of(verb); });
  require_among(event.status, "status", std::array{kOk, kRetryExceeded, kFlushed, kRnrExceeded, kAccess},
                [](Status status) { return name_of(status); });
}

// If no thread of the host could have the event, its first takes it, and the search says what that would do.
uint32_t Logs::thread_of(const LoggedEvent& event) const {
  std::vector<uint32_t> named;
  for (uint32_t id = 0; id < program_.threads.size(); ++id) {
    const Thread& thread = program_.threads[id];
    if (program_.hosts[thread.host] == event.host && !thread.is_clock &&
        thread.name == event.thread.value_or(thread.name))
      named.push_back(id);
  }
  if (named.empty())
    throw InputError(fmt::format("{} has no thread{}", event.host, event.thread ? " " + *event.thread : ""));
  const std::string subject = subject_of(event);
  std::vector<uint32_t> able;
  std::ranges::copy_if(named, std::back_inserter(able), [&](uint32_t id) {
    const auto found = abilities_.lower_bound({id, event.kind, subject});
    return found != abilities_.end() &&
           *found == Topic(id, event.kind, subject.empty() ? std::get<std::string>(*found) : subject);
  });
  if (able.size() > 1) {
    throw InputError(fmt::format("both {} and {} could have this event, so it needs a \"thread\"",
                                 program_.threads[able[0]].name, program_.threads[able[1]].name));
  }
  return able.empty() ? named.front() : able.front();
}

bool Logs::has(const Topic& topic) const {
  return topics_.contains(topic) || topics_.contains({std::get<0>(topic), std::get<1>(topic), ""});
}

bool Logs::cover(uint32_t thread, const LoggedEvent& event) const {
  return has({thread, event.kind, family_of(subject_of(event))});
}

std::vector<std::string> Logs::uncovered() const {
  constexpr std::array kPlurals = {"the posts", "the completions", "the notices", "the deliveries"};
  std::vector<std::string> phrases;
  for (const Topic& ability : abilities_) {
    const uint32_t thread = std::get<uint32_t>(ability);
    const LoggedEvent::Kind kind = std::get<LoggedEvent::Kind>(ability);
    const std::string& name = std::get<std::string>(ability);
    const std::string& own = program_.threads[thread].name;
    const auto is_logged = [&](const Topic& topic) {
      const auto& [its_thread, its_kind, subject] = topic;
      const bool is_alike = (its_kind == LoggedEvent::kDelivery) == (kind == LoggedEvent::kDelivery);
      return its_thread == thread && is_alike && (subject.empty() || subject == family_of(name));
    };
    std::string phrase =
        entries_[thread].empty()
            ? "all of " + own
            : fmt::format("{} of {} on {}",
                          std::ranges::any_of(topics_, is_logged) ? kPlurals.at(kind) : "all", own,
                          family_of(name));
    if (!has({thread, kind, family_of(name)}) && std::ranges::count(phrases, phrase) == 0)
      phrases.push_back(std::move(phrase));
  }
  for (const std::string& key : unknown_keys_)
    phrases.push_back(fmt::format("the unknown key '{}'", printable(key)));
  return phrases;
}

size_t Logs::size() const {
  size_t events = 0;
  for (const std::vector<Entry>& entries : entries_) events += entries.size();
  return events;
}

bool matches(const LoggedEvent& logged, const LoggedEvent& modelled) {
  const auto agree = [&](auto... fields) {
    return ((!(logged.*fields) || logged.*fields == modelled.*fields) && ...);
  };
  using Event = LoggedEvent;
  return logged.kind == modelled.kind &&
         agree(&Event::qp, &Event::stream, &Event::verb, &Event::remote, &Event::local, &Event::words,
               &Event::values, &Event::notice, &Event::status, &Event::id, &Event::signaled, &Event::value);
}

}  // namespace ringcheck::conform
