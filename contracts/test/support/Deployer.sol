// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IReader} from "../../src/interfaces/IReader.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {CapLimits, Config, InboxConfig, Parts, Roles, Terms} from "../../src/interfaces/Types.sol";
import {Dollar, Token} from "./Interfaces.sol";
import {vm} from "./Vm.sol";
import {Workshop} from "./Workshop.sol";

/// @notice Deploys both ledgers' contracts in one EVM. The ledgers share a clock, and differ by chain ID.
abstract contract Deployer {
    uint256 internal constant ASHGROVE = 1001;
    uint256 internal constant BRINDLE = 1002;
    uint48 internal constant UNIT = 1e6;
    uint48 internal constant MAX_AMOUNT = 250_000e6;
    uint64 internal constant DAILY_CAP = 2_000_000_000e6;
    uint64 internal constant BURST_CAP = 40_000_000e6;
    uint32 internal constant CHECKPOINT_SIZE = 100;
    uint32 internal constant PAYOUT_GAS = 200_000;
    uint32 internal constant TIMELOCK = 2 days;

    /// @dev These two are plain accounts, which tests can act as. A real bridge gives each an `Executor`.
    address internal constant admin = address(0xad);
    address internal constant guardian = address(0x6a);
    address internal constant feeRecipient = address(0xfee);
    address internal constant monitor = address(0x3031);
    /// @dev The Minter's listed coordinators.
    address internal constant coordinator = address(0xc001);
    address internal constant standby = address(0xc002);

    /// @dev In ascending order of address.
    uint256[] internal signerKeys;
    /// @dev This contract is its issuer.
    Dollar internal dollar;
    Token internal backed;
    IVault internal vault;
    IMinter internal minter;
    IEscrow internal escrow;
    IMint internal mint;
    IReader internal reader;
    Workshop internal workshop = new Workshop();

    function deploy(string memory name, bytes memory args) public returns (address deployed) {
        bytes memory code = vm.getCode(string.concat("contracts/out/", name, ".sol/", name, ".json"));
        vm.label(deployed = create(bytes.concat(code, args)), name);
    }

    function deployEnd(string memory name, Config memory c) internal virtual returns (address) {
        return deploy(name, deployParts(name, c));
    }

    /// @dev Deploys what the next contract needs if it is that end, and returns its arguments.
    function deployParts(string memory name, Config memory c) internal returns (bytes memory) {
        uint64 nonce = vm.getNonce(address(this));
        Parts memory parts = workshop.build(name, c, helpersOf(c), upcoming(0), hasEveryPart());
        vm.setNonceUnsafe(address(this), nonce); // In a test of gas, each call is a transaction and takes a nonce.
        return abi.encode(c, helpersOf(c), parts);
    }

    function helpersOf(Config memory c) internal view returns (address[] memory helpers) {
        helpers = new address[](2);
        (helpers[0], helpers[1]) = (c.inbox, address(reader));
    }

    /// @dev Otherwise an end has only its delivery module.
    function hasEveryPart() internal view virtual returns (bool) {
        return true;
    }

    function create(bytes memory code) internal returns (address deployed) {
        assembly {
            deployed := create(0, add(code, 32), mload(code))
            if iszero(deployed) {
                returndatacopy(0, 0, returndatasize())
                revert(0, returndatasize())
            }
        }
    }

    /// @dev The address of the contract that this one creates after `skipped` others.
    function upcoming(uint256 skipped) internal view returns (address) {
        return vm.computeCreateAddress(address(this), vm.getNonce(address(this)) + skipped);
    }

    function deployBridge(address lockedToken) internal {
        deployBridge(lockedToken, address(0));
    }

    /// @dev The contracts name one another, so their addresses are worked out first.
    /// @param fiatToken The issuer's token for Brindle, or zero for a `BackedToken`.
    function deployBridge(address lockedToken, address fiatToken) internal {
        (vault, mint, minter) = (IVault(upcoming(4)), IMint(upcoming(9)), IMinter(upcoming(10)));
        backed = Token(fiatToken == address(0) ? address(mint) : fiatToken);

        vm.chainId(ASHGROVE);
        Config memory c = config(BRINDLE, address(minter), address(backed), address(mint));
        address governance = deploy("Governance", abi.encode(roles()));
        c.inbox = deploy("Inbox", abi.encode(inboxConfig(address(vault), governance, c)));
        c.references = deploy("References", abi.encode(vault, 0));
        escrow = IEscrow(c.custodian = deploy("Escrow", abi.encode(vault, governance, lockedToken, PAYOUT_GAS)));
        deployEnd("Vault", c);

        vm.chainId(BRINDLE);
        c = config(ASHGROVE, address(vault), lockedToken, address(escrow));
        governance = deploy("Governance", abi.encode(roles()));
        c.inbox = deploy("Inbox", abi.encode(inboxConfig(address(minter), governance, c)));
        c.references = deploy("References", abi.encode(minter, mint));
        c.slot = deploySlot(c.inbox);
        c.custodian = fiatToken == address(0)
            ? deploy("BackedToken", abi.encode(minter, governance, c.references, "Test Dollar", "tUSD"))
            : deploy("FiatMint", abi.encode(minter, governance, c.references, fiatToken));
        deployEnd("Minter", c);
    }

    function deploySlot(address inbox) internal returns (address) {
        address[] memory listed = new address[](2);
        (listed[0], listed[1]) = (coordinator, standby);
        return deploy("Slot", abi.encode(inbox, listed));
    }

    /// @dev Deploys a successor to `vault` and one to `minter`, which are each other's remotes.
    function deploySuccessors() internal returns (IVault nextVault, IMinter nextMinter) {
        Config memory c = config(BRINDLE, upcoming(1), address(backed), address(mint));
        (c.predecessor, c.custodian) = (address(vault), address(escrow));
        (c.inbox, c.references) = (address(vault.inbox()), address(vault.references()));
        vm.chainId(ASHGROVE);
        nextVault = IVault(deployEnd("Vault", c));

        c = config(ASHGROVE, address(nextVault), vault.localToken(), address(escrow));
        (c.predecessor, c.custodian, c.slot) = (address(minter), address(mint), address(minter.slot()));
        (c.inbox, c.references) = (address(minter.inbox()), address(minter.references()));
        vm.chainId(BRINDLE);
        nextMinter = IMinter(deployEnd("Minter", c));
    }

    function config(uint256 remoteChainId, address remote, address remoteToken, address remoteCustodian)
        internal
        view
        virtual
        returns (Config memory c)
    {
        (c.remoteChainId, c.remote) = (remoteChainId, remote);
        (c.remoteToken, c.remoteCustodian) = (remoteToken, remoteCustodian);
        c.laneLimits = [1_000e6, 25_000e6, MAX_AMOUNT];
        c.confirmations = remoteChainId == BRINDLE ? [uint32(8), 16, 32] : [uint32(3), 6, 12];
        c.terms = terms(UNIT, 0);
    }

    function inboxConfig(address end, address governance, Config memory c)
        internal
        view
        virtual
        returns (InboxConfig memory)
    {
        bool takesDeposits = c.remoteChainId == ASHGROVE;
        CapLimits memory limits = caps(DAILY_CAP, BURST_CAP);
        return InboxConfig(end, governance, c.remoteChainId, c.remote, takesDeposits, CHECKPOINT_SIZE, limits);
    }

    function roles() internal view virtual returns (Roles memory) {
        address[] memory monitors = new address[](1);
        monitors[0] = monitor;
        return Roles(admin, guardian, monitors, addressesOf(signerKeys), 3, TIMELOCK);
    }

    /// @dev The bucket refills in 40 s.
    function caps(uint64 daily, uint64 burst) internal pure returns (CapLimits memory) {
        return CapLimits(daily, burst, 40);
    }

    /// @dev Each lane's fee is ten times that of the one before.
    function terms(uint48 minimum, uint64 feeGwei) internal pure returns (Terms memory) {
        return Terms(minimum, [feeGwei, 10 * feeGwei, 100 * feeGwei], feeRecipient);
    }

    function sortedKeys(uint256 first, uint256 size) internal pure returns (uint256[] memory keys) {
        keys = new uint256[](size);
        for (uint256 i; i < size; i++) {
            keys[i] = first + i;
            for (uint256 j = i; j > 0 && vm.addr(keys[j]) < vm.addr(keys[j - 1]); j--) {
                (keys[j], keys[j - 1]) = (keys[j - 1], keys[j]);
            }
        }
    }

    function addressesOf(uint256[] memory keys) internal pure returns (address[] memory accounts) {
        accounts = new address[](keys.length);
        for (uint256 i; i < keys.length; i++) {
            accounts[i] = vm.addr(keys[i]);
        }
    }
}
