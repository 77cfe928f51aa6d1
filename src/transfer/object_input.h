#pragma once

#include <functional>
#include <memory>

#include "object_store/s3_store.h"
#include "transfer/input_file.h"

namespace fenceline::transfer {

struct ObjectInputOptions {
  /// Takes `s3://BUCKET`.
  std::function<Result<std::unique_ptr<ObjectStore>>(const std::string&)> open_bucket;
  /// The longest time for which a listing omits a new object.
  Duration listing_delay{};
};

struct ObjectInput {
  /// Its name is the object's URL. Its download fails if the object no longer has `entity_tag`.
  InputFile file;
  /// Without quotes.
  std::string entity_tag;
};

/// Returns the object that each of `urls` names, or else the data files below it, by the rules of
/// `open_input_files`. A URL is `s3://BUCKET/KEY`, whose key is not percent-encoded.
Result<std::vector<ObjectInput>> list_object_inputs(std::span<const std::filesystem::path> urls,
                                                    const ObjectInputOptions& options);

std::vector<InputFile> list_object_files(std::span<const ObjectInput> objects);

}  // namespace fenceline::transfer
