#include "control/registry/way_in.h"

namespace ff {

WayIn WayIn::after(Event event) const {
  switch (event) {
    case Event::kWillRegister:
      if (choice == Choice::kOpen) return {Choice::kAsks, copy == Copy::kInUse ? Copy::kSetAside : copy};
      // The last try has ended with no refusal.
      return choice == Choice::kAsks ? WayIn{Choice::kRegisters, Copy::kForgotten} : *this;
    case Event::kRefused:
      if (choice != Choice::kAsks) return *this;
      return {Choice::kOpen, copy == Copy::kSetAside ? Copy::kInUse : copy};
    case Event::kWantsToResume:
      return may_resume() ? WayIn{Choice::kResumes, copy} : *this;
    case Event::kHistoryLost:
      return {choice, Copy::kForgotten};
    case Event::kFollows:
      return {resumes() ? choice : Choice::kRegisters, Copy::kInUse};
  }
  return *this;
}

}  // namespace ff
