// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {AtVault} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

/// @notice The timelock, the guardian, and the replacement of a stolen admin or a rogue guardian.
contract GovernanceTest is AtVault {
    IGovernance.Role private constant ADMIN = IGovernance.Role.Admin;
    IGovernance.Role private constant GUARDIAN = IGovernance.Role.Guardian;

    bytes private nominateBob = abi.encodeCall(IGovernance.nominateAdmin, bob);
    bytes private acceptAdmin = abi.encodeCall(IGovernance.acceptAdmin, ());
    bytes private cancelAll = abi.encodeCall(IGovernance.cancelAll, ());

    function testAChangeIsPublicAndWaitsTheWholeTimelock() public {
        uint256 ready = block.timestamp + TIMELOCK;
        bytes32 id = idOf(nominateBob);
        vm.expectEmit(address(governance));
        emit IGovernance.Scheduled(id, address(governance), ready, nominateBob);
        run(admin, schedule(nominateBob));
        vm.assertEq(governance.readyAt(id), ready);
        vm.assertEq(
            abi.encode(governance.status().scheduled[0]),
            abi.encode(id, governance, IGovernance.nominateAdmin.selector, ready, block.number)
        );
        fails(admin, schedule(nominateBob), abi.encodeWithSelector(IGovernance.AlreadyScheduled.selector, id));

        vm.warp(ready - 1);
        fails(admin, nominateBob, err(IGovernance.NotReady.selector, ready));
        vm.warp(ready + 14 days + 1);
        fails(admin, nominateBob, err(IGovernance.ScheduleLapsed.selector, ready + 14 days));
    }

    function testOnlyTheAdminSchedulesAndExecutes() public {
        fails(guardian, schedule(nominateBob), err(IGovernance.NotAdmin.selector, guardian));
        fails(
            guardian, abi.encodeCall(IGovernance.setMonitor, (bob, true)), err(IGovernance.NotAdmin.selector, guardian)
        );
        bytes[3] memory calls = [
            nominateBob,
            abi.encodeCall(IGovernance.setGuardian, mallory),
            abi.encodeCall(IGovernance.setSigners, (addressesOf(sortedKeys(10, 3)), 3))
        ];
        for (uint256 i; i < calls.length; i++) {
            failsUnscheduled(calls[i]);
            giveNotice(governance, calls[i]);
            fails(guardian, calls[i], err(IGovernance.NotAdmin.selector, guardian));
            run(admin, calls[i]);
            failsUnscheduled(calls[i]);
        }
        vm.assertEq(governance.guardian(), mallory);
    }

    function testTheAdminOrTheGuardianCancels(bool byGuardian) public {
        giveNotice(governance, nominateBob);
        bytes memory cancel = abi.encodeCall(IGovernance.cancel, idOf(nominateBob));
        fails(monitor, cancel, err(IGovernance.NotAdminOrGuardian.selector, monitor));
        fails(monitor, cancelAll, err(IGovernance.NotAdminOrGuardian.selector, monitor));

        run(byGuardian ? guardian : admin, cancel);
        failsUnscheduled(nominateBob);
        vm.assertEq(governance.readyAt(idOf(nominateBob)), 0);
        fails(admin, cancel, abi.encodeWithSelector(IGovernance.NotScheduled.selector, idOf(nominateBob)));
    }

    function testTheAdminChangesInTwoStepsAndLeavesNothingBehind() public {
        govern(governance, nominateBob);
        giveNotice(inbox, abi.encodeCall(IInbox.setCheckpointSize, 1));
        run(admin, propose(GUARDIAN, mallory, QUORUM));
        vm.assertEq(governance.admin(), admin);
        fails(mallory, acceptAdmin, err(IGovernance.NotNominated.selector, mallory));

        run(bob, acceptAdmin);
        IGovernance.Status memory status = governance.status();
        vm.assertEq(abi.encode(status.admin, status.nominatedAdmin, status.scheduled.length), abi.encode(bob, 0, 0));
        vm.assertEq(status.replacements[1].account, address(0));
    }

    function testTheGuardianCanCancelANomination() public {
        govern(governance, nominateBob);
        run(guardian, cancelAll);
        fails(bob, acceptAdmin, err(IGovernance.NotNominated.selector, bob));
    }

    function testTheGuardianHoldsNoOtherRole() public {
        address[3] memory others = [admin, monitor, vm.addr(signerKeys[0])];
        for (uint256 i; i < others.length; i++) {
            failsAfterNotice(abi.encodeCall(IGovernance.setGuardian, others[i]), others[i]);
        }
        bytes memory taken = err(IGovernance.GuardianHasAnotherRole.selector, guardian);
        fails(admin, abi.encodeCall(IGovernance.setMonitor, (guardian, true)), taken);

        address[] memory set = addressesOf(signerKeys);
        set[0] = guardian;
        failsAfterNotice(abi.encodeCall(IGovernance.setSigners, (set, 3)), guardian);
        govern(governance, abi.encodeCall(IGovernance.nominateAdmin, guardian));
        fails(guardian, acceptAdmin, taken);
    }

    function testAStolenAdminWhoFloodsTheScheduleGetsNothingAndIsReplaced() public {
        bytes memory removeGuardian = abi.encodeCall(IGovernance.setGuardian, mallory);
        run(admin, schedule(removeGuardian));
        for (uint160 i = 1; i < 64; i++) {
            run(admin, schedule(abi.encodeCall(IGovernance.nominateAdmin, address(i))));
            if (i < 32) run(admin, abi.encodeCall(IGovernance.setMonitor, (address(i), true)));
        }
        fails(admin, schedule(nominateBob), err(IGovernance.ScheduleFull.selector));
        fails(admin, abi.encodeCall(IGovernance.setMonitor, (bob, true)), err(IGovernance.TooManyMonitors.selector));
        fails(admin, propose(GUARDIAN, mallory, 0x03), err(IGovernance.TooFewSignatures.selector, 2, 3));

        vm.prank(guardian);
        governance.cancelAll{gas: 3_000_000}();
        run(guardian, propose(ADMIN, bob, QUORUM));
        fails(
            admin, abi.encodeCall(IGovernance.withdrawReplacement, ADMIN), err(IGovernance.NotGuardian.selector, admin)
        );
        run(admin, cancelAll);
        fails(bob, accept(ADMIN), err(IGovernance.NotReady.selector, block.timestamp + TIMELOCK));

        pass(TIMELOCK);
        failsUnscheduled(removeGuardian);
        fails(mallory, accept(ADMIN), err(IGovernance.NotNominated.selector, mallory));
        run(bob, accept(ADMIN));
        vm.assertEq(governance.admin(), bob);
        fails(bob, accept(ADMIN), err(IGovernance.NotNominated.selector, bob));
    }

    function testARogueGuardianIsReplaced() public {
        fails(guardian, propose(GUARDIAN, bob, QUORUM), err(IGovernance.NotAdmin.selector, guardian));
        fails(admin, propose(ADMIN, bob, QUORUM), err(IGovernance.NotGuardian.selector, admin));
        run(admin, propose(GUARDIAN, bob, QUORUM));
        run(guardian, cancelAll);
        pass(TIMELOCK);
        run(bob, accept(GUARDIAN));
        vm.assertEq(governance.guardian(), bob);
        vm.assertEq(governance.status().replacements[1].account, address(0));
    }

    function testANewGuardianDoesNotInheritAProposal() public {
        run(guardian, propose(ADMIN, mallory, QUORUM));
        govern(governance, abi.encodeCall(IGovernance.setGuardian, bob));
        fails(mallory, accept(ADMIN), err(IGovernance.NotNominated.selector, mallory));
    }

    function testOnlyAStandingProposalIsLoggedAsWithdrawn() public {
        run(guardian, propose(ADMIN, bob, QUORUM));
        for (uint256 again; again < 2; again++) {
            vm.recordLogs();
            run(guardian, abi.encodeCall(IGovernance.withdrawReplacement, ADMIN));
            vm.assertEq(vm.getRecordedLogs().length, 1 - again);
        }
    }

    function testAnEndorsementWorksOnceAndExpires() public {
        bytes memory proposal = propose(ADMIN, bob, QUORUM);
        run(guardian, proposal);
        run(guardian, abi.encodeCall(IGovernance.withdrawReplacement, ADMIN));
        vm.expectRevert();
        run(guardian, proposal);

        proposal = propose(ADMIN, bob, QUORUM);
        pass(1 hours);
        fails(guardian, proposal, err(IGovernance.EndorsementExpired.selector, vm.getBlockTimestamp()));
        pass(TIMELOCK);
        fails(bob, accept(ADMIN), err(IGovernance.NotNominated.selector, bob));
    }

    /// @dev The thief has the admin's key and three signers' keys, of which the signers still have their own copies.
    function testATakeoverWithStolenKeysCanBeContested() public {
        run(admin, propose(GUARDIAN, mallory, QUORUM));
        pass(TIMELOCK - 1);
        run(guardian, propose(ADMIN, bob, QUORUM));
        pass(TIMELOCK);
        fails(mallory, accept(GUARDIAN), err(IGovernance.ReplacementContested.selector));
        fails(bob, accept(ADMIN), err(IGovernance.ReplacementContested.selector));

        pass(14 days - TIMELOCK + 2); // The thief has let its proposal lapse.
        vm.expectPartialRevert(IGovernance.ScheduleLapsed.selector);
        run(mallory, accept(GUARDIAN));
        run(bob, accept(ADMIN));
    }

    /// @dev The thief has one role and three signers' keys. The other role acts only once in each timelock.
    /// forge-config: default.fuzz.runs = 32
    function testNoOrderOfAThiefsCallsTakesTheOtherRole(uint256 seed, bool hasAdmin) public {
        (address thief, address honest) = hasAdmin ? (admin, guardian) : (guardian, admin);
        (IGovernance.Role held, IGovernance.Role wanted) = hasAdmin ? (ADMIN, GUARDIAN) : (GUARDIAN, ADMIN);
        for (uint256 step; step < 48; step++) {
            if (step % 8 == 0) {
                run(honest, cancelAll);
                run(honest, propose(held, bob, QUORUM));
            }
            seed = uint256(keccak256(abi.encode(seed)));
            bytes memory change = (seed >> 8) % 2 == 0
                ? abi.encodeCall(IGovernance.setGuardian, mallory)
                : abi.encodeCall(IGovernance.nominateAdmin, mallory);
            bytes[8] memory calls = [
                schedule(change),
                change,
                cancelAll,
                propose(wanted, mallory, QUORUM),
                abi.encodeCall(IGovernance.withdrawReplacement, held),
                abi.encodeCall(IGovernance.setMonitor, (bob, true)),
                accept(wanted),
                acceptAdmin
            ];
            vm.prank(seed % 8 < 6 ? thief : mallory);
            (bool isDone,) = address(governance).call(calls[seed % 8]);
            vm.assertFalse(isDone && seed % 8 >= 6);
            vm.assertEq(governance.admin(), admin);
            vm.assertEq(governance.guardian(), guardian);
            pass(TIMELOCK / 8);
        }
    }

    function propose(IGovernance.Role role, address account, uint256 signers) private view returns (bytes memory) {
        uint256 validBefore = vm.getBlockTimestamp() + 1 hours;
        uint32 nonce = governance.status().replacements[uint256(role)].nonce;
        bytes32 typeHash = keccak256("Replacement(uint8 role,address account,uint32 nonce,uint256 validBefore)");
        bytes32 message = keccak256(abi.encode(typeHash, role, account, nonce, validBefore));
        bytes memory endorsements = signAll(Wire.digest("Trestle", ASHGROVE, address(governance), message), signers);
        return abi.encodeCall(IGovernance.proposeReplacement, (role, account, validBefore, endorsements));
    }

    function accept(IGovernance.Role role) private pure returns (bytes memory) {
        return abi.encodeCall(IGovernance.acceptReplacement, role);
    }

    function schedule(bytes memory call) private view returns (bytes memory) {
        return abi.encodeCall(IGovernance.schedule, (address(governance), call));
    }

    function idOf(bytes memory call) private view returns (bytes32) {
        return keccak256(abi.encode(governance, keccak256(call)));
    }

    function run(address caller, bytes memory call) private {
        callAs(caller, address(governance), call);
    }

    function fails(address caller, bytes memory call, bytes memory reason) private {
        vm.expectRevert(reason);
        run(caller, call);
    }

    function failsUnscheduled(bytes memory call) private {
        fails(admin, call, abi.encodeWithSelector(IGovernance.NotScheduled.selector, idOf(call)));
    }

    function failsAfterNotice(bytes memory call, address account) private {
        giveNotice(governance, call);
        fails(admin, call, err(IGovernance.GuardianHasAnotherRole.selector, account));
    }
}
