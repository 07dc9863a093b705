#include "induction/translation/sites.h"

#include <fmt/format.h>

#include "base/error.h"

namespace ringcheck::induction {
namespace {

constexpr uint32_t kLongestRequest = 8;
constexpr int64_t kLeastTag = 8;
constexpr int64_t kLargestAddend = 1 << 20;

NoticeForm form_of(Term notice) {
  const std::vector<TermNode::Part> parts = notice.summands();
  if (parts.size() != 1 || parts[0].factor < 1) return {};
  const auto [node, factor] = parts[0];
  if (node->kind == TermNode::kMod) return {factor, node->number, notice.offset()};
  return {factor, 0, notice.offset() % factor};
}

}  // namespace

Sites::Sites(const Values& values, const Survey& survey)
    : values_(values), program_(values.program()), survey_(survey) {
  std::map<SiteKey, uint32_t> known;
  for (const Action* action : survey.actions()) {
    const std::optional<SiteKey> key = key_of(*action);
    if (!key) continue;
    const auto [found, is_new] = known.try_emplace(*key, sites_.size());
    if (is_new) {
      const std::string_view verb =
          key->is_request() ? name_of(action->at->post.verb) : kInstructions[action->at->code].name;
      sites_.push_back({*key, fmt::format("{}{}", verb, sites_.size()), action->at->where});
      if (key->kind == SiteKey::kFlush) add_results(found->second);
    }
    numbers_[action] = found->second;
    Site& site = sites_[found->second];
    site.is_ever[action->signaled ? 1 : 0] = true;
    if (site.kind != SiteKey::kAdd) continue;
    // A post checks these bounds, so they need not be right.
    const Type& range = program_.exprs[action->at->post.values[0]].range;
    const std::optional<int64_t> addend = action->values[0].constant();
    site.least_addend =
        std::min(site.least_addend, std::clamp<int64_t>(addend.value_or(range.low), 0, kLargestAddend));
    site.most_addend =
        std::max(site.most_addend, std::clamp<int64_t>(addend.value_or(range.high), 0, kLargestAddend));
  }
}

// A read of slots is served as a flush is. Its results go their own way, and land in order.
void Sites::add_results(uint32_t number) {
  const Site read = sites_[number];
  if (std::ranges::none_of(read.locals, [&](uint32_t local) { return survey_.use_of(local).is_observed(); }))
    return;
  if (program_.queue_pair_of(read.log).placement == Placement::kAny)
    refuse("a read of slots under `placement = any`" + values_.at(read.where));
  sites_[number].results = sites_.size();
  const SiteKey results{.log = results_log(read.log),
                        .thread = read.thread,
                        .kind = SiteKey::kResults,
                        .words = read.locals,
                        .locals = read.words};
  sites_.push_back({results, read.name + ".results", read.where});
}

uint32_t Sites::site_of(const Action& action) const {
  const auto found = numbers_.find(&action);
  return found == numbers_.end() ? kNone : found->second;
}

uint32_t Sites::receives_of(const Program& program, EndId end) {
  return program.pool_of(end) != kNone ? program.pool_of(end) : program.pools.size() + end;
}

Term Sites::payload_of(Term notice, const NoticeForm& form) { return div(notice - form.offset, form.factor); }

std::optional<SiteKey> Sites::key_of(const Action& action) const {
  const Instruction& at = *action.at;
  if (at.code == Code::kStore) {
    const uint32_t location = survey_.layout().cell_of(action.word).location;
    if (program_.cpu == Cpu::kSc || !survey_.use_of(location).others_use(action.thread)) return std::nullopt;
    return SiteKey{.log = store_log(action.thread), .thread = action.thread, .words = {location}};
  }
  for (EndId end = 0; end < program_.ends() && program_.cpu != Cpu::kSc; ++end) {
    if (program_.queue_pair_of(end).rnr_fails && gives_receive(program_, at, end) &&
        (at.code != Code::kRecv || end == action.picked)) {
      return SiteKey{.log = store_log(action.thread),
                     .thread = action.thread,
                     .kind = SiteKey::kReceive,
                     .receives = receives_of(program_, end)};
    }
  }
  if (at.code != Code::kPost) return std::nullopt;
  SiteKey key{.log = action.picked,
              .thread = action.thread,
              .swaps = at.post.verb == Verb::kCompareSwap,
              .region = at.post.region};
  if (key.region != kNone && program_.queue_pair_of(key.log).placement == Placement::kAny) {
    refuse("a region under `placement = any`" + values_.at(at.where));
  }
  if (!is_flush(at.post.verb)) {
    key.words = locations_of(action, action.word);
    key.locals = locations_of(action, action.local);
  }
  key.kind = kind_of(action, key);
  if (at.post.notice != kNone) key.notice = form_of(action.notice);
  if (survey_.takes_ids(key.log) && !action.id.constant() && action.id.offset() > kLeastTag)
    key.id_tag = action.id.offset();
  if (key.kind == SiteKey::kSend) key.send_pc = &at - program_.threads[action.thread].code.data();
  return key;
}

SiteKey::Kind Sites::kind_of(const Action& action, const SiteKey& key) const {
  const Post& post = action.at->post;
  const std::string here = values_.at(action.at->where);
  const auto is_observed = [&](uint32_t location) { return survey_.use_of(location).is_observed(); };
  const auto is_ring = [&](uint32_t location) { return survey_.layout().locations()[location].is_ring(); };
  switch (post.verb) {
    case Verb::kWrite:
    case Verb::kWriteFrom:
      return SiteKey::kWrite;
    case Verb::kSend:
      return SiteKey::kSend;
    case Verb::kFlush:
      return post.covers == 0 ? SiteKey::kFlush : SiteKey::kRangedFlush;
    case Verb::kRead:
      return post.words == 1 && is_observed(key.locals[0]) && !is_ring(key.words[0]) &&
                     !is_ring(key.locals[0])
                 ? SiteKey::kRead
                 : SiteKey::kFlush;
    case Verb::kFetchAdd:
    case Verb::kCompareSwap: {
      if (relaxes_atomics(program_, action.picked) && !post.strict)
        refuse("an atomic that can pass writes" + here);
      const LocationUse& use = survey_.use_of(key.words[0]);
      const bool is_add = !use.is_swapped && !use.is_written && use.stores.empty() &&
                          std::ranges::none_of(use.results_at, is_observed);
      if (is_ring(key.words[0]) || (!is_add && is_ring(key.locals[0]))) refuse("an atomic on slots" + here);
      return is_add ? SiteKey::kAdd : SiteKey::kAtomic;
    }
  }
  die("a post has no verb");
}

std::vector<uint32_t> Sites::locations_of(const Action& action, const Address& address) const {
  const std::string here = values_.at(action.at->where);
  if (action.at->post.words > kLongestRequest) refuse("a request of more than 8 words" + here);
  const std::vector<Cell> cells = survey_.cells_of(address, action.at->post.words);
  std::vector<uint32_t> locations;
  for (const Cell& cell : cells) {
    const auto slots = [&](const Cell& of) { return survey_.layout().locations()[of.location].slots; };
    if (cell.cursor != cells[0].cursor || slots(cell) != slots(cells[0]))
      refuse("a request for several slots" + here);
    locations.push_back(cell.location);
  }
  return locations;
}

}  // namespace ringcheck::induction
