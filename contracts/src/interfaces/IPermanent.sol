// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @notice A contract that outlives the ends of the bridge, and obeys the one that is in service.
interface IPermanent {
    event EndpointSet(address indexed endpoint);

    error NotEndpoint(address caller);

    /// @notice For the endpoint only, as it hands over.
    function setEndpoint(address successor) external;

    function endpoint() external view returns (address);
}
