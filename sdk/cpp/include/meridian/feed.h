#pragma once

#include <functional>
#include <stop_token>

#include "meridian/credentials.h"
#include "meridian/v1/history.pb.h"

namespace meridian {

// Passes all transactions after request.after to consume, in serial order. It blocks, so run it on a thread of its own. When a
// node fails it resumes on another, with no gap or repeat.
//
// It returns at the end that stop_at_present or end_timestamp sets, or within about a second of a stop request. It throws what
// consume throws, and std::runtime_error if the request is refused, or after two minutes without a batch with stop_at_present.
void follow_feed(const Credentials& credentials, v1::FeedRequest request,
                 const std::function<void(const v1::FeedBatch&)>& consume, std::stop_token stop = {});

}  // namespace meridian
