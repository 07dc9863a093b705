// The part of Partitions that makes, relays and answers claims.
#include <algorithm>
#include <bit>
#include <utility>

#include "shard/partitions.h"

namespace ringcheck::shard {
namespace {

// Unlike that of its claim, or a changed claim that is granted would add and take away the same.
uint64_t digest_of_grant(Fingerprint fingerprint) { return std::rotl(fingerprint.digest(), 29); }

}  // namespace

bool Partitions::claim(std::span<const uint64_t> records, bool keep) {
  make_room();
  keep = keep && !claims.full();
  std::array<WordSums, kRecordsPerRound> all_sums;
  std::array<Fingerprint, kRecordsPerRound> fingerprints;
  while (!records.empty()) {
    const size_t count = std::min(records.size() / state_words_, kRecordsPerRound);
    fingerprinter_.sum(records.data(), state_words_, std::span(all_sums).first(count));
    for (size_t index = 0; index < count; ++index) {
      fingerprints[index] = Fingerprinter::fingerprint(all_sums[index]);
      claims.prefetch(fingerprints[index]);
    }
    for (size_t index = 0; index < count; ++index, records = records.subspan(state_words_)) {
      const uint32_t number = fingerprinter_.partition(fingerprints[index]);
      if (claims.repeats(fingerprints[index])) {
        ++probes_;
      } else if (keep || routes_[number] == kRouteHere) {
        claims.add({fingerprints[index], fingerprinter_.progress(records.data())}, records.data());
      } else {
        in_transit_ += digest_of(all_sums[index]);
        outbox.add(routes_[number], records.data());
      }
    }
  }
  Claims::Run& run = claims.end_run();
  if (!decide(run.claims, run.answer, Source::kHere)) return false;
  file_granted();
  return true;
}

std::optional<uint32_t> Partitions::take_claims(Route from, std::string_view bytes, Source source) {
  make_room();
  std::vector<Claim> list;
  list.reserve(bytes.size() / kClaimBytes);
  for (ClaimReader reader(bytes); !reader.done();) {
    if (!reader.read(list.emplace_back())) return std::nullopt;
  }
  if (!decide(list, answers_[from].emplace_back(), source)) return std::nullopt;
  return list.size();
}

// A claim that only the disk can decide holds up its list. That is rare, since a group whose memory is
// filling sends no claims.
bool Partitions::decide(std::span<const Claim> list, Answer& answer, Source source) {
  decided_claims_ = true;
  answer.bits.assign((list.size() + 7) / 8, 0);
  const auto insert = [&](const Probe& probe) {
    const Insertion insertion = probe.slice->table.insert(probe.fingerprint);
    out_of_memory |= insertion == Insertion::kNoRoom;
    in_transit_ += insertion == Insertion::kNew ? digest_of_grant(probe.fingerprint) : 0;
    answer.put(*probe.record, insertion == Insertion::kNew);
  };
  Candidates doubtful(file, 1, 0);
  std::array<Probe, kRecordsPerRound> round;
  std::array<uint64_t, kRecordsPerRound> places;  // They stand for the probes' records.
  for (size_t place = 0; place < list.size();) {
    size_t count = 0;
    for (; count < round.size() && place < list.size(); ++place) {
      const Claim& claim = list[place];
      in_transit_ -= is_peer(source) ? claim.digest() : 0;
      const uint32_t number = fingerprinter_.partition(claim.fingerprint);
      if (Partition* partition = by_number_[number].get()) {
        if (claim.progress < retired_below_) return false;
        places[count] = place;
        round[count] = {claim.fingerprint, claim.progress, nullptr, partition, &places[count]};
        ++count;
      } else if (may_stray(source) && routes_[number] != kRouteNowhere) {
        in_transit_ += claim.digest();
        outbox.add(routes_[number], claim, answer, place);
      } else {
        return false;
      }
    }
    probes_ += count;
    for (const Probe& probe : prefetch(std::span(round).first(count))) {
      if (probe.may_be_on_disk()) {
        doubtful.add(probe);
      } else {
        insert(probe);
      }
    }
  }
  while (!doubtful.empty()) std::ranges::for_each(doubtful.decide(), insert);
  return true;
}

std::optional<std::string> Partitions::next_answer(Route to) {
  const auto found = answers_.find(to);
  if (found == answers_.end() || found->second.empty() || found->second.front().awaited > 0)
    return std::nullopt;
  std::string bits = std::move(found->second.front().bits);
  found->second.pop_front();
  return bits;
}

bool Partitions::take_answer(Route from, std::string_view bits) {
  if (!outbox.take_answer(from, bits)) return false;
  file_granted();
  return true;
}

bool Partitions::all_answered() const {
  return claims.empty() &&
         std::ranges::all_of(answers_, [](const auto& owed) { return owed.second.empty(); });
}

// One answer can release many runs, so memory is made for them as they go.
void Partitions::file_granted() {
  size_t filed = 0;
  claims.pass_granted([&](const uint64_t* record, const Claim& claim) {
    if (filed++ % (4 * kRecordsPerRound) == 0) make_room();
    in_transit_ -= digest_of_grant(claim.fingerprint);
    out_of_memory = out_of_memory || !file_state(record, claim.fingerprint, claim.progress);
  });
}

}  // namespace ringcheck::shard
