// The two calls that carry many senders' signed orders, and pass over a bad one: `burnSigned`, and the Sponsor's `submit`.
import { type Address, concat, encodeFunctionData, type Hex, isAddressEqual, toHex } from 'viem'
import { simulateContract } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { minterAbi, sponsorAbi } from '../generated/abi.ts'
import type { RouteIn } from '../model/network.ts'
import { isInWindow, numberOf } from '../model/numbered.ts'
import { refOfOrder } from '../model/order.ts'
import { field } from '../model/payment.ts'
import { isFull } from '../model/terms.ts'
import type { Head } from '../reading/head.ts'
import { feeOf, laneOf, type Status } from '../reading/ledger.ts'
import { inGroups } from '../reading/multicall.ts'
import { isByKey } from '../transactions/account.ts'
import type { Step } from '../transactions/job.ts'
import { type Authorization, callOf, namesOldBatches, typedOrder } from './authorization.ts'
import { packPayment } from './groups.ts'

/** Where, when and from whom a call is made. */
export type Setting = { deployment: RouteIn; source: Ledger; status: Status; head: Head; payer: Address }

/** The most that one order of the Sponsor's may use. With the next two, it keeps a call within a transaction's gas and size. */
export const gasPerOrder = 600_000
const maxSponsored = 20
export const maxSignatureBytes = 4096
/** Covers one more Queued event in each lane. */
const spareGasOfBurns = 30_000n

export type Carrier = {
  /** The most orders in one transaction. */
  capacity(source: Ledger): number
  /** Simulates the call, and says of each order whether it would be carried out. */
  wouldPass(setting: Setting, signed: readonly Authorization[]): Promise<boolean[]>
  step(setting: Setting, signed: readonly Authorization[]): Step
}

const bySponsor: Carrier = {
  capacity: () => maxSponsored,
  async wouldPass(setting, signed) {
    const at = { account: setting.payer, blockHash: setting.head.hash }
    const simulate = (group: Authorization[]) => simulateContract(setting.source.node, { ...sponsor(setting, group), ...at })
    return (await Promise.all(inGroups(signed, maxSponsored).map(simulate))).flatMap(({ result }) => result)
  },
  // SECURITY: an order may use more gas in a block than in a simulation. Each is allowed its most, so that none can fail the rest.
  step(setting, signed) {
    const call = sponsor(setting, signed)
    return {
      to: call.address,
      data: encodeFunctionData(call),
      value: call.value,
      spareGas: BigInt(gasPerOrder * (signed.length - 1)),
    }
  },
}

const byBurnSigned: Carrier = {
  // A token that is its own mint burns at a fraction of the gas of one behind an adapter.
  capacity: ({ custodian, token }) => (isAddressEqual(custodian, token) ? 500 : 64),
  // The call only counts the orders that it carries out. If it would leave one out, the Sponsor tells which.
  async wouldPass(setting, signed) {
    const at = { account: setting.payer, blockHash: setting.head.hash }
    const { result } = await simulateContract(setting.source.node, { ...burnSigned(setting, signed), ...at })
    return Number(result) === signed.length ? signed.map(() => true) : bySponsor.wouldPass(setting, signed)
  },
  step(setting, signed) {
    const call = burnSigned(setting, signed)
    return { to: call.address, data: encodeFunctionData(call), value: call.value, spareGas: spareGasOfBurns }
  },
}

export async function carrierOf(deployment: RouteIn, authorization: Authorization): Promise<Carrier> {
  return (await isCompact(deployment, authorization)) ? byBurnSigned : bySponsor
}

/** Whether an order fits `burnSigned`, which takes only a key's signature of a burn in its window. */
async function isCompact(deployment: RouteIn, authorization: Authorization): Promise<boolean> {
  const { order, from, validBefore, signature } = authorization
  const ref = refOfOrder(order)
  const fits = isInWindow(ref) && numberOf(ref) < 2 ** 32 && validBefore < 2 ** 40 && !namesOldBatches(authorization)
  const isPlain = order.direction === 'payouts' && fits && !isFull(order) && /^0x.{128}1[bc]$/i.test(signature)
  return isPlain && isByKey(from, typedOrder(deployment, authorization), signature)
}

/** IMinter.sol has the layout. EIP-2098 keeps the signature's parity in the top bit of `s`. */
function packBurn({ order, from, validBefore, signature }: Authorization): Hex {
  const parity = BigInt(field(signature, 64, 1)) === 28n ? 1n << 255n : 0n
  const [r, s] = [field(signature, 0, 32), toHex(BigInt(field(signature, 32, 32)) | parity, { size: 32 })]
  return concat([
    packPayment(order),
    toHex(validBefore, { size: 5 }),
    from,
    toHex(numberOf(refOfOrder(order)), { size: 4 }),
    r,
    s,
  ])
}

function burnSigned({ status }: Setting, signed: readonly Authorization[]) {
  const inLane = (lane: number) => concat(['0x', ...signed.filter(({ order }) => laneOf(status, order) === lane).map(packBurn)])
  const value = feeOf(
    status,
    signed.map(({ order }) => order),
  )
  return {
    address: status.contracts.endpoint,
    abi: minterAbi,
    functionName: 'burnSigned',
    args: [[inLane(0), inLane(1), inLane(2)]],
    value,
  } as const
}

function sponsor({ deployment, source, status }: Setting, signed: readonly Authorization[]) {
  const target = status.contracts.endpoint
  const orders = signed.map((each) => ({
    target,
    fee: feeOf(status, [each.order]),
    gas: gasPerOrder,
    data: callOf(deployment, each).data,
  }))
  const value = orders.reduce((sum, { fee }) => sum + fee, 0n)
  return { address: source.sponsor, abi: sponsorAbi, functionName: 'submit', args: [orders], value } as const
}
