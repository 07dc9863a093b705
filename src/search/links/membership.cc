#include "search/links/membership.h"

#include <algorithm>

#include "base/error.h"

namespace ringcheck::search {

Membership::Membership(const MemberSetup& setup, uint64_t probe_after_us,
                       std::function<void(MemberId)> entered)
    : setup_(setup),
      framer_{setup.job, setup.config.self},
      tuning_(setup.config.tuning),
      entered_(std::move(entered)) {
  tuning_.probe_after_us = probe_after_us;
}

bool Membership::assign(const Assignment& assignment) {
  if (assignment.term <= assignment_.term) return false;
  ensure(std::ranges::count(assignment.members, assignment.leader) == 1,
         "a leader must be one of the members");
  assignment_ = assignment;
  return true;
}

bool Membership::leads() const {
  return assignment_.leader == framer_.self && (!links_ || links_->epoch().term <= assignment_.term);
}

void Membership::begin_epoch() {
  const Epoch last = links_ ? links_->epoch() : Epoch{};
  enter({assignment_.term, last.term == assignment_.term ? last.count + 1 : 0}, framer_.self);
}

void Membership::enter(Epoch epoch, MemberId leader) {
  links_ = std::make_unique<Links>(epoch, framer_, *setup_.environment.network, tuning_);
  entered_(leader);
}

void Membership::receive(MemberId from, const Message& message) {
  const std::optional<FrameHeader> header = framer_.open(from, *message);
  if (!header || from == framer_.self) return;
  // In a new epoch, only its leader speaks first on this lane.
  if (header->lane == Lane::kControl && (!links_ || header->epoch() > links_->epoch()))
    enter(header->epoch(), from);
  if (!(links_ && links_->accept(from, *header, message)) && header->kind == FrameKind::kProbe) {
    const bool has_left = links_ && links_->epoch() > header->epoch();
    setup_.environment.network->send(from, framer_.refuse(from, *header, has_left));
  }
}

void Membership::link_reset(MemberId peer) {
  if (links_) links_->reset(peer);
}

void Membership::add_suspects(std::vector<MemberId>& suspects) const {
  if (links_) links_->add_suspects(suspects);
  std::erase_if(suspects, [&](MemberId peer) {
    return std::ranges::count(assignment_.members, peer) + std::ranges::count(assignment_.leaving, peer) == 0;
  });
  std::ranges::sort(suspects);
  suspects.erase(std::ranges::unique(suspects).begin(), suspects.end());
}

}  // namespace ringcheck::search
