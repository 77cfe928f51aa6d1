#pragma once

#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "common/bytes.h"
#include "common/result.h"

namespace fenceline {

using XmlTree = boost::property_tree::ptree;

/// Returns the element `root` of a store's reply. Errors: kUnavailable.
inline Result<XmlTree> parse_xml(const SharedBytes& body, const std::string& root) {
  try {
    std::istringstream stream{std::string(body.get_view())};
    XmlTree tree;
    read_xml(stream, tree);
    return tree.get_child(root);
  } catch (const boost::property_tree::ptree_error& error) {
    return make_error(ErrorCode::kUnavailable, "store reply lacks <{}>: {}", root, error.what());
  }
}

}  // namespace fenceline
