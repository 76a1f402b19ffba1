// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization, Batch, Group, Link} from "../src/interfaces/Types.sol";
import {Circle, FiatToken} from "./support/Circle.sol";
import {Traffic} from "./support/Traffic.sol";
import {vm} from "./support/Vm.sol";
import {Entry, Wire} from "./support/Wire.sol";
import {OldEnd, Version1} from "./version1/Version1.sol";

abstract contract GasTest is Traffic {
    address internal app = person(1 << 200);

    function deliveryGas(IEndpoint to, bytes[3] memory entries) internal returns (uint256) {
        bytes memory call = callOf(to, deliveryOf(to, entries, QUORUM));
        on(to);
        mine(12);
        pass(40);
        return gasOf(coordinator, address(to), call);
    }

    /// @dev For each of `total` entries, once the bridge has carried the same before.
    function steadyGas(IEndpoint to, uint256 total, uint256 perSender, uint256 recipients) internal returns (uint256) {
        bytes[3] memory entries = entriesOf(total, perSender, recipients);
        deliveryGas(to, entries);
        uint256 gas = deliveryGas(to, entries);
        vm.assertEq(to.inbox().cursor(0).count, 2 * countIn(0, total), "all were delivered");
        vm.assertEq(to.outbox(0).count + escrow.totalOwed(), 0, "all were credited");
        return gas / total;
    }

    function batchGas(Batch memory batch) internal returns (uint256) {
        return gasOf(app, address(vault), abi.encodeCall(IVault.depositMany, (0, batch)));
    }
}

/// @notice The targets for one transfer in a full batch.
/// forge-config: default.isolate = true
contract BatchGasTest is GasTest {
    function setUp() public override {
        super.setUp();
        fund(app, 1e18);
        dollar.mint(address(escrow), 1e18);
    }

    function testADepositInABatchOf500() public {
        batchGas(numberedBatch(500, 0));
        uint256 total;
        for (uint256 round = 1; round <= 8; round++) {
            total += batchGas(numberedBatch(500, round));
        }
        pin("deposit", total / 8 / 500, 1_100);
    }

    function testADepositWithATagInALinkedBatch() public {
        uint256 gas;
        for (uint256 round; round < 2; round++) {
            Batch memory batch = numberedBatch(500, round);
            batch.link = Link(vault.references().lastLink(app).hash, keccak256("id"), randomBytes(4 * 500, round));
            gas = batchGas(batch);
        }
        pin("deposit with a tag", gas / 500, 1_260);
    }

    function testADepositWithATextInABatch() public {
        batchGas(numberedBatch(500, 0));
        Batch memory batch = numberedBatch(500, 0);
        for (uint256 lane; lane < 3; lane++) {
            batch.groups[lane] = Group(0, randomBytes(32 * countIn(lane, 500), lane), batch.groups[lane].payments);
        }
        pin("deposit with a text", batchGas(batch) / 500, 26_000);
    }

    function testASendersLaterBatchesCostWhatItsSecondDid() public {
        uint256[2] memory totals;
        bytes memory payment = Wire.payment(person(0), UNIT);
        for (uint48 number; number <= 640; number++) {
            uint256 gas = batchGas(batchOf(Wire.numbered(1, 1 << 20 | number), payment));
            if (number > 0 && number <= 64) totals[0] += gas;
            if (number > 576) totals[1] += gas;
        }
        pin("a late batch of one", totals[1] / 64, totals[0] / 64 + 12); // Its number has one more byte.
    }

    function testAMintToAReturningHolder() public {
        bytes[3] memory entries = entriesOf(1_950, 500, 1_950);
        pin("mint to a new holder", deliveryGas(minter, entries) / 1_950, 26_000);
        for (uint256 lane; lane < 3; lane++) {
            for (uint256 i; i < countIn(lane, 1_950); i++) {
                callAs(
                    person(lane << 32 | i), address(backed), abi.encodeCall(backed.transfer, (app, amountIn(lane, i)))
                );
            }
        }
        vm.assertEq(backed.balanceOf(app), backed.totalSupply(), "all have cashed out");
        pin("mint to a returning holder", deliveryGas(minter, entries) / 1_950, 8_520);
        vm.assertEq(backed.totalSupply(), 2 * backed.balanceOf(app));
    }

    function testAReleaseToAPartnerInADeliveryOf18000() public {
        pin("release to a partner", steadyGas(vault, 18_000, 0, 20), 520);
    }

    function testAReleaseWhenOnePartnerIn20IsBlocked() public {
        bytes[3] memory entries = entriesOf(3_600, 0, 20);
        dollar.blacklist(person(0));
        deliveryGas(vault, entries);
        pin("release with a blocked partner", deliveryGas(vault, entries) / 3_600, 1_500);
    }

    function testAReleaseWhenOneBurnOf18000IsBlocked() public {
        bytes[3] memory entries = entriesOf(18_000, 0, 20);
        deliveryGas(vault, entries);
        dollar.blacklist(mallory);
        entries[2] = abi.encodePacked(entries[2], uint8(2), new bytes(25), mallory, uint40(MAX_AMOUNT));
        pin("release beside a blocked one", deliveryGas(vault, entries) / 18_000, 580);
        vm.assertEq(escrow.totalOwed(), MAX_AMOUNT);
    }

    function testABurnSignedByItsUser() public {
        bytes memory mints;
        for (uint256 key = 1000; key < 1300; key++) {
            mints =
                bytes.concat(mints, abi.encodePacked(uint8(1), app, type(uint40).max, vm.addr(key), uint40(1_000e6)));
        }
        deliveryGas(minter, [mints, "", ""]);
        for (uint32 number; number < 2; number++) {
            bytes memory call = abi.encodeCall(IMinter.burnSigned, ([this.signedBurns(number), "", ""]));
            pin("signed burn", gasOf(app, address(minter), call) / 300, 17_000);
        }
        vm.assertEq(minter.outbox(0).count, 600);
    }

    function testAnInstantPaymentAndAnAppsBurn() public {
        back(app, 10_000_000e6);
        deliveryGas(minter, entriesOf(500, 500, 500));
        bytes memory call = abi.encodeCall(IMinter.payMany, numberedBatch(500, 0));
        pin("instant payment", gasOf(app, address(minter), call) / 500, 10_000);
        sendMany(minter, app, numberedBatch(500, 1));
        call = abi.encodeCall(IMinter.burnMany, (ASHGROVE, numberedBatch(500, 2)));
        pin("burn", gasOf(app, address(minter), call) / 500, 1_100);
    }

    /// @dev It is external so that its memory is freed.
    function signedBurns(uint32 number) external returns (bytes memory orders) {
        for (uint256 key = 1000; key < 1300; key++) {
            uint256 amount = amountIn(0, key) / 2;
            orders = bytes.concat(orders, signedBurn(key, person(key % 20), amount, number, 1_900_000_001));
        }
    }

    function randomBytes(uint256 size, uint256 seed) private pure returns (bytes memory data) {
        data = new bytes(size);
        for (uint256 offset; offset < size; offset += 4) {
            Wire.write(data, offset, 4, uint160(person(seed << 32 | offset)));
        }
    }
}

/// @notice No single transfer may cost over 3% more than it does in version 1, measured the same way.
/// forge-config: default.isolate = true
contract SingleGasTest is GasTest, Version1 {
    function setUp() public override {
        super.setUp();
        deployVersion1(address(dollar));
        dollar.mint(address(escrow), 1e18);
        dollar.mint(address(oldVault), 1e18);
        fund(alice, 1e18);
        callAs(alice, address(dollar), abi.encodeCall(dollar.approve, (address(oldVault), type(uint256).max)));
    }

    function testADeposit() public {
        compareSingles("deposit", vault, oldVault);
    }

    function testABurn() public {
        giveAliceBothTokens();
        compareSingles("burn", minter, oldMinter);
    }

    function testASponsoredBurn() public {
        giveAliceBothTokens();
        uint256[2] memory gas;
        for (uint256 i; i < 4; i++) {
            address end = i < 2 ? address(oldMinter) : address(minter);
            IMinter.Burn memory order = IMinter.Burn(100e6, ASHGROVE, app, keccak256(abi.encode(i)));
            Authorization memory a = Authorization(alice, FOREVER, 0, "");
            a.signature = Wire.sign(ALICE_KEY, IMinter(end).burnDigest(order, a));
            gas[i / 2] = gasOf(app, end, abi.encodeCall(IMinter.burnFor, (order, a)));
        }
        compare("sponsored burn", gas[1], gas[0]);
    }

    function testAMintOfASingleDeposit() public {
        compareDeliveries("mint", minter, oldMinter, entriesOf(300, 1, 300));
    }

    function testAReleaseToAnIndividual() public {
        compareDeliveries("release", vault, oldVault, entriesOf(300, 0, 300));
    }

    function compareSingles(string memory name, IEndpoint end, OldEnd old) private {
        uint256[2] memory plain = [singleGas(end, address(end), 0), singleGas(end, address(old), 0)];
        compare(string.concat(name, " without a reference"), plain[0], plain[1]);
        uint256[2] memory text = [singleGas(end, address(end), "a text"), singleGas(end, address(old), "a text")];
        compare(string.concat(name, " with a text"), text[0], text[1]);

        uint144[2] memory series = [uint144(uint160(app)), 0];
        for (uint256 i; i < series.length; i++) {
            uint256 total;
            for (uint48 number; number < 256; number++) {
                total += gasOf(alice, address(end), singleCall(end, Wire.numbered(series[i], number)));
            }
            pin(string.concat(name, i == 0 ? ": a number's extra" : ": in series zero"), total / 256 - plain[0], 11_000);
        }
    }

    /// @dev The first call fills the slots that are only ever empty once.
    function singleGas(IEndpoint like, address end, bytes32 ref) private returns (uint256) {
        callAs(alice, end, singleCall(like, ref == 0 ? ref : ~ref));
        return gasOf(alice, end, singleCall(like, ref));
    }

    function singleCall(IEndpoint end, bytes32 ref) private view returns (bytes memory) {
        if (isVault(end)) return abi.encodeCall(IVault.deposit, IVault.Deposit(app, 100e6, 0, ref));
        return abi.encodeCall(IMinter.burn, IMinter.Burn(100e6, ASHGROVE, app, ref));
    }

    function compareDeliveries(string memory name, IEndpoint to, OldEnd old, bytes[3] memory entries) private {
        bytes[3] memory oldEntries = [oldFormOf(entries[0]), oldFormOf(entries[1]), oldFormOf(entries[2])];
        for (uint256 round; round < 2; round++) {
            uint256 before = vm.snapshotState();
            on(to);
            mine(1);
            uint256 oldGas = gasOf(app, address(old), oldDeliveryOf(old, oldEntries));
            if (round == 0 && isVault(to)) vm.revertToState(before); // Both pay in one token.
            uint256 gas = deliveryGas(to, entries);
            compare(
                string.concat(name, round == 0 ? " to a new holder" : " to an existing one"), gas / 300, oldGas / 300
            );
        }
    }

    function compare(string memory name, uint256 gas, uint256 oldGas) private {
        emit log_named_uint(string.concat(name, " in version 1"), oldGas);
        pin(name, gas, oldGas * 103 / 100);
    }

    function giveAliceBothTokens() private {
        back(alice, MAX_AMOUNT);
        callOld(alice, oldVault, abi.encodeCall(OldEnd.deposit, IVault.Deposit(alice, MAX_AMOUNT, 0, 0)));
        relayOld(oldMinter);
    }

    /// @dev A burn of version 1 names its sender.
    function oldFormOf(bytes memory entries) private pure returns (bytes memory old) {
        for (uint256 i; i < Wire.count(entries); i++) {
            Entry memory e = Wire.entryAt(entries, i);
            old = bytes.concat(old, abi.encodePacked(e.kind, person(~i), e.recipient, uint48(e.amount), e.detail));
        }
    }
}

/// @notice What Circle's token costs, as the dollar on Ashgrove and as the token on Brindle.
/// forge-config: default.isolate = true
contract CircleGasTest is GasTest, Circle {
    function setUp() public override {
        super.setUp();
        (FiatToken usdc, FiatToken bridged) = (deployFiatToken(), deployFiatToken());
        deployBridge(address(dollar = usdc), address(bridged));
        startLanes();
        usdc.configureMinter(address(this), type(uint256).max);
        bridged.configureMinter(address(mint), type(uint256).max);
        fund(app, 1e18);
        dollar.mint(address(escrow), 1e18);
    }

    function testADeposit() public {
        batchGas(numberedBatch(500, 0));
        pin("deposit of USDC", batchGas(numberedBatch(500, 1)) / 500, 1_130);
    }

    function testARelease() public {
        pin("release of USDC", steadyGas(vault, 18_000, 0, 20), 520);
    }

    function testAMint() public {
        bytes[3] memory entries = entriesOf(500, 500, 500);
        pin("FiatToken's mint to a new holder", deliveryGas(minter, entries) / 500, 36_000);
        pin("FiatToken's mint to an existing one", deliveryGas(minter, entries) / 500, 19_000);
    }
}
