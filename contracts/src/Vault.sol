// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Endpoint} from "./Endpoint.sol";
import {IEscrow} from "./interfaces/IEscrow.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {IVault} from "./interfaces/IVault.sol";
import {
    Authorization,
    Batch,
    BURN,
    Config,
    DEPOSIT,
    FinalityTag,
    LANES,
    MAX_LIFETIME,
    MAX_ROWS,
    REFUND
} from "./interfaces/Types.sol";
import {Caps} from "./libraries/Caps.sol";
import {Fold, HotLoops} from "./libraries/HotLoops.sol";
import {TypedData} from "./libraries/TypedData.sol";
import {RELEASE_SIZE, SEGMENT_SIZE, Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";

contract Vault is IVault, Endpoint {
    using SafeERC20 for IERC20;
    using Wire for uint256;
    using Words for bytes;

    /// @dev Room is kept for a lane's entries up to `count`.
    struct Claim {
        uint64 count;
        uint64 madeAt;
        uint128 spentSince;
    }

    bytes32 private constant DEPOSIT_TYPE = keccak256(
        "Deposit(address owner,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 validBefore,bytes32 batches)"
    );
    uint32 private constant DEFAULT_LIFETIME = 1 hours;
    uint32 private constant MIN_LIFETIME = 15 minutes;
    /// @dev Added to every lifetime if deposits wait for a tag, which is usually 10 to 40 minutes behind the head.
    uint32 private constant TAG_ALLOWANCE = 2 hours;
    uint256 private constant CLAIM_LIFETIME = WINDOW + 1 hours;
    uint256 private constant BLOCK_TIME = 12 seconds;

    Claim[3] private _claims;

    constructor(Config memory config, address[] memory helpers) Endpoint(config, helpers) {
        if (inbox.takesDeposits() || address(references.mint()) != address(0)) revert BadRoute();
    }

    function deposit(Deposit calldata order) external payable nonReentrant {
        _depositOne(msg.sender, order, _useOwn(order.ref));
        _pull(msg.sender, order.amount);
    }

    function depositMany(uint32 lifetime, Batch calldata batch) external payable nonReentrant {
        _pull(msg.sender, _sendMany(_depositHeader(msg.sender, lifetime), batch));
    }

    function depositFor(Deposit calldata order, Authorization calldata authorization, bytes calldata tokenSignature)
        external
        payable
        nonReentrant
    {
        (address owner, bytes32 digest) = (authorization.owner, depositDigest(order, authorization));
        _depositOne(owner, order, _authorize(authorization, order.ref, digest));
        if (tokenSignature.length == 0) return _pull(owner, order.amount);

        uint256 before = _locked();
        _escrow().receiveFrom(owner, order.amount, authorization.validBefore, digest, tokenSignature);
        _checkReceived(before, order.amount);
    }

    /// @dev SECURITY: the recipient is hashed and not its row, so no table can change what was signed.
    function deliver(Attestation[] calldata attestations, Run[3] calldata runs, bytes calldata table)
        external
        nonReentrant
    {
        uint256 size = table.length;
        if (size == 0 || size % 20 != 0 || size > MAX_ROWS * 20) revert MalformedTable(size);
        uint256[] memory rows = new uint256[](size / 20);
        for (uint256 i; i < rows.length; i++) {
            rows[i] = Wire.payment(table.word(i * 20).recipient(), 0);
        }
        Admitted memory admitted = _admit(attestations, runs, rows);

        bytes32 hash = keccak256(table);
        emit Recipients(hash, table);
        if (windingDown) _roundEachEntry(admitted);
        admitted.rows = _escrow().payRows(rows);
        _settleAll(admitted, hash);
    }

    function claimRoom(uint8 lane, Attestation calldata attestation) external nonReentrant {
        _checkRunning();
        inbox.verify(attestation.checkpoint, attestation.signatures);
        IInbox.Allowance memory caps = _allowance();
        (Claim storage claim, uint64 count) = (_claims[lane], attestation.checkpoint[lane].count);
        // A claim can grow, or anyone could get in first with a small one. If it could for long, a busy lane would
        // reach its last hour although nothing had waited.
        // forge-lint: disable-next-line(unsafe-typecast)
        if (_claimed(lane, caps) == 0) (claim.madeAt, claim.spentSince) = (uint64(block.timestamp), 0);
        else if (count <= claim.count || block.timestamp > claim.madeAt + 1 hours) revert NothingToClaim();
        claim.count = count;
        if (_claimed(lane, caps) == 0) revert NothingToClaim();
        emit RoomClaimed(lane, count);
    }

    function payDebt(address creditor) external nonReentrant {
        _checkRunning();
        // SECURITY: debts can build up for days, so paying one must spend the caps, or forged ones would leave at once.
        (uint8 lane, IInbox.Allowance memory caps) = (_laneOf(_escrow().owed(creditor)), _allowance());
        // A debt has no part in its lane's share or claim, or old debts could keep the lane's entries waiting.
        uint256 daily = caps.dailyRoom[lane];
        for (uint8 other; other < LANES; other++) {
            daily = Math.min(daily, _leftBy(other, caps));
        }
        uint256 amount = _escrow().payDebt(creditor, Math.min(daily, caps.burstRoom[lane]));
        inbox.spend(amount, amount);
        _noteSpent(amount);
    }

    function depositDigest(Deposit calldata order, Authorization calldata authorization) public view returns (bytes32) {
        bytes memory fields =
            abi.encode(DEPOSIT_TYPE, authorization.owner, order, authorization.validBefore, authorization.batches);
        return TypedData.digest(address(this), fields);
    }

    function _itemSize() internal pure override returns (uint256) {
        return RELEASE_SIZE;
    }

    function _payment(uint256 item, uint256[] memory rows) internal pure override returns (uint256) {
        return item.resolve(rows);
    }

    function _accepts(uint8 kind) internal pure override returns (bool) {
        return kind == BURN || kind == REFUND;
    }

    function _spendsDailyCap(bytes26) internal pure override returns (bool) {
        return true;
    }

    /// @dev A lane yields to the others' claims. For what it has claimed itself, it yields only to earlier ones.
    function _dailyRoom(uint8 lane, IInbox.Allowance memory caps) internal view override returns (uint256) {
        uint256 usual = super._dailyRoom(lane, caps);
        uint256 claimed = Math.min(_claimed(lane, caps), usual);
        for (uint8 other; other < LANES; other++) {
            if (other == lane) continue;
            uint256 left = _leftBy(other, caps);
            usual = Math.min(usual, left);
            if (_placeOf(other) < _placeOf(lane)) claimed = Math.min(claimed, left);
        }
        return Math.max(claimed, usual);
    }

    function _spend(uint8 lane, IInbox.Allowance memory caps, uint256 daily, uint256 burst)
        internal
        override
        returns (bool completed)
    {
        completed = super._spend(lane, caps, daily, burst);
        if (completed) delete _claims[lane];
        _noteSpent(daily);
    }

    function _charge(Fold memory fold, bytes calldata items, uint256 room, uint256[] memory rows)
        internal
        pure
        override
        returns (uint256 taken, uint256 left)
    {
        return HotLoops.foldReleases(fold, items, room, rows);
    }

    /// @dev Only the entries of refused rows are left to settle.
    /// SECURITY: the token may have refused only the size of the sum. A submitter chooses which entries are combined,
    /// so an entry becomes a debt only if it is refused by itself.
    function _settle(Chunk memory chunk, uint256[] memory refused) internal override returns (uint256 uncredited) {
        if (refused.length == 0) return 0;
        bytes memory segments = chunk.segments;
        unchecked {
            for ((uint256 start, uint256 index) = (0, 0); start < segments.length;) {
                (, uint256 count) = segments.load(start).split();
                start += SEGMENT_SIZE;
                uint256 end = start + count * RELEASE_SIZE;
                for (uint256 offset = start;; offset += RELEASE_SIZE) {
                    offset = HotLoops.nextRefused(segments, offset, end, refused);
                    if (offset == end) break;
                    uint256 payment = segments.load(offset).resolve(refused);
                    uncredited |= _payOrPark(chunk, index + (offset - start) / RELEASE_SIZE, payment);
                }
                (start, index) = (end, index + count);
            }
        }
    }

    /// @dev Returns the entry's bit if it was parked.
    function _payOrPark(Chunk memory chunk, uint256 index, uint256 payment) private returns (uint256) {
        if (chunk.voided >> index & 1 == 1) return 0;
        // forge-lint: disable-next-line(unsafe-typecast)
        uint64 number = chunk.previous.count + 1 + uint64(index);
        bool paid = _escrow().payOrPark(chunk.lane, number, payment.recipient(), uint96(payment.amount()));
        return paid ? 0 : uint256(1) << index;
    }

    /// @dev Zero unless the lane has a claim that stands.
    function _claimed(uint8 lane, IInbox.Allowance memory caps) private view returns (uint256) {
        return _isRecent(lane) && _claims[lane].count > inbox.cursor(lane).count ? _due(lane, caps) : 0;
    }

    /// @dev What a lane's claim lets others spend. Older spending does not count, since it comes back in time by itself.
    function _leftBy(uint8 lane, IInbox.Allowance memory caps) private view returns (uint256) {
        if (_claimed(lane, caps) == 0) return type(uint256).max;
        // No sum or product of these 64-bit values overflows, and the inbox keeps the bucket large enough.
        unchecked {
            // To keep the lane out of the bucket, others must spend at least this in each refill time, or block.
            uint256 margin = Caps.shared(caps.limits.burst) - laneLimit(lane);
            bool isSlow =
                margin * 1 hours < uint256(caps.limits.daily) * Math.max(caps.limits.refillSeconds, BLOCK_TIME);
            if (isSlow && block.timestamp >= _claims[lane].madeAt + WINDOW) return 0;

            uint256 taken = _claims[lane].spentSince;
            for (uint8 other; other < LANES; other++) {
                if (_placeOf(other) <= _placeOf(lane)) taken += _claimed(other, caps);
            }
            return Math.saturatingSub(caps.limits.daily, taken);
        }
    }

    function _noteSpent(uint256 amount) private {
        for (uint8 lane; lane < LANES; lane++) {
            // No day's spending overflows.
            unchecked {
                // forge-lint: disable-next-line(unsafe-typecast)
                if (_isRecent(lane)) _claims[lane].spentSince += uint128(amount);
            }
        }
    }

    function _isRecent(uint8 lane) private view returns (bool) {
        unchecked {
            return block.timestamp < _claims[lane].madeAt + CLAIM_LIFETIME;
        }
    }

    /// @dev Orders the claims. Of two in one block, the larger transfers' is first.
    function _placeOf(uint8 lane) private view returns (uint256) {
        return uint256(_claims[lane].madeAt) << 8 | (LANES - lane);
    }

    /// @dev The Escrow rounds a shared loss once for each row, so a payout would depend on what it was delivered with.
    /// This lowers what is due to each row, to a value whose share is exactly the sum of its entries' shares.
    function _roundEachEntry(Admitted memory admitted) private view {
        IEscrow.Ratio memory ratio = _escrow().ratio();
        if (ratio.assets == 0) return;
        uint256[] memory rows = admitted.rows;
        uint256[] memory shares = new uint256[](rows.length);
        // The ratio has 96 bits, and what is due has 56.
        unchecked {
            for (uint256 i; i < admitted.chunkCount; i++) {
                (bytes memory segments, uint256 voided) = (admitted.chunks[i].segments, admitted.chunks[i].voided);
                for ((uint256 offset, uint256 left) = (0, 0); offset < segments.length;) {
                    if (left == 0) {
                        (, left) = segments.load(offset).split();
                        offset += SEGMENT_SIZE;
                    }
                    (uint256 row, uint256 amount) = segments.load(offset).splitRelease();
                    if (voided & 1 == 0) shares[row] += amount * ratio.assets / ratio.claims;
                    (offset, left, voided) = (offset + RELEASE_SIZE, left - 1, voided >> 1);
                }
            }
            for (uint256 i; i < rows.length; i++) {
                rows[i] = rows[i] - rows[i].due() + Math.ceilDiv(shares[i] * ratio.claims, ratio.assets);
            }
        }
    }

    function _depositOne(address owner, Deposit calldata order, bytes memory note) private {
        _sendOne(_depositHeader(owner, order.lifetime), owner, order.recipient, order.amount, note);
    }

    function _depositHeader(address owner, uint32 lifetime) private view returns (bytes26) {
        if (windingDown) revert WindingDown();
        if (lifetime < MIN_LIFETIME) {
            if (lifetime != 0) revert LifetimeTooShort(lifetime, MIN_LIFETIME);
            lifetime = DEFAULT_LIFETIME;
        }
        uint256 extra = finalityTag == FinalityTag.None ? 0 : TAG_ALLOWANCE;
        unchecked {
            return Wire.header(DEPOSIT, owner, block.timestamp + Math.min(lifetime, MAX_LIFETIME) + extra);
        }
    }

    function _pull(address owner, uint256 amount) private {
        uint256 before = _locked();
        IERC20(localToken).safeTransferFrom(owner, address(custodian), amount);
        _checkReceived(before, amount);
    }

    function _checkReceived(uint256 before, uint256 amount) private view {
        uint256 received = Math.saturatingSub(_locked(), before);
        if (received != amount) revert WrongAmountReceived(received, amount);
    }

    function _locked() private view returns (uint256) {
        return IERC20(localToken).balanceOf(address(custodian));
    }

    function _escrow() private view returns (IEscrow) {
        return IEscrow(address(custodian));
    }
}
