// The calls that carry many senders' signed orders, and pass over a bad one: `burnPacked`, `burnSigned`, and the Sponsor's `submit`.
import { type Address, concat, encodeFunctionData, type Hex, isAddressEqual, toHex, zeroAddress, zeroHash } from 'viem'
import { call as simulate, simulateContract } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { minterAbi, minterModulesAbi, sponsorAbi } from '../generated/abi.ts'
import { RefusedError } from '../model/errors.ts'
import type { RouteIn } from '../model/network.ts'
import { numberOf } from '../model/numbered.ts'
import { refOfOrder } from '../model/order.ts'
import { field } from '../model/payment.ts'
import { isFull } from '../model/terms.ts'
import { revertData } from '../plumbing/torn.ts'
import type { Head } from '../reading/head.ts'
import { feeOf, laneOf, type Status } from '../reading/ledger.ts'
import { inGroups } from '../reading/multicall.ts'
import { isByKey } from '../transactions/account.ts'
import type { Step } from '../transactions/job.ts'
import { parts } from '../transactions/parts.ts'
import { countOf, gasOf, type Rules } from '../transactions/tariff.ts'
import { type Authorization, callOf, fieldsOf, refuseIfForgedAs, suitsPacking, typedOrder } from './authorization.ts'
import { packPayment } from './groups.ts'

/** Where, when and from whom a call is made. */
export type Setting = { deployment: RouteIn; source: Ledger; status: Status; head: Head; payer: Address }

/** The most that one order of the Sponsor's may use. */
export const gasPerOrder = (rules: Rules): bigint => gasOf(rules, parts.order)
/** These keep a call within a transaction's size. */
const [maxSponsored, maxCompact] = [20, 500]
export const maxSignatureBytes = 4096
/** Covers one more Queued event in each lane. */
const spareGasOfBurns = 30_000n

/** A token that is its own mint burns at a fraction of the gas of one behind an adapter. */
function compactCapacity({ custodian, token }: Ledger, rules: Rules, hasFee: boolean): number {
  const [burn, fee] = isAddressEqual(custodian, token)
    ? [parts.signedBurn, parts.burnFee]
    : [parts.issuersBurn, parts.issuersBurnFee]
  return Math.min(maxCompact, countOf(rules, hasFee ? [burn, fee] : [burn], parts.aroundBurns))
}

export type Carrier = {
  /** Orders can share a transaction if their carriers have one name. */
  name: string
  /** The most orders in one transaction. */
  capacity(source: Ledger, rules: Rules): number
  /** Simulates the call, and says of each order whether it would be carried out. */
  wouldPass(setting: Setting, signed: readonly Authorization[]): Promise<boolean[]>
  step(setting: Setting, signed: readonly Authorization[]): Step
}

const bySponsor: Carrier = {
  name: 'submit',
  capacity: (_, rules) => Math.min(maxSponsored, countOf(rules, [parts.order, parts.aroundOrder], parts.spare)),
  async wouldPass(setting, signed) {
    const at = { account: setting.payer, blockHash: setting.head.hash }
    const tryGroup = (group: Authorization[]) => simulateContract(setting.source.node, { ...sponsor(setting, group), ...at })
    return (await Promise.all(inGroups(signed, bySponsor.capacity(setting.source, setting.head)).map(tryGroup))).flatMap(
      ({ result }) => result,
    )
  },
  // SECURITY: an order may use more gas in a block than in a simulation. Each is allowed its most, so that none can fail the rest.
  step(setting, signed) {
    const call = sponsor(setting, signed)
    return {
      to: call.address,
      data: encodeFunctionData(call),
      value: call.value,
      spareGas: gasPerOrder(setting.head) * BigInt(signed.length - 1),
    }
  },
}

/** An order that names its submitter needs that account as its caller, and the Sponsor contract is another. */
const byItself: Carrier = {
  name: 'burnOrder',
  capacity: () => 1,
  wouldPass: (setting, signed) =>
    Promise.all(
      signed.map(async (each) => {
        const { to, data, value } = byItself.step(setting, [each])
        const at = { account: setting.payer, gas: gasPerOrder(setting.head), blockHash: setting.head.hash }
        // SECURITY: the contract checks no signature if the caller is the order's sender.
        return refuseIfForgedAs(setting.payer, setting.deployment, each)
          .then(() => simulate(setting.source.node, { to, data, value, ...at }))
          .then(
            () => true,
            (error) => !(error instanceof RefusedError || revertData(error) !== undefined) && Promise.reject(error),
          )
      }),
    ),
  step({ deployment, status }, signed) {
    const [only] = signed as [Authorization]
    return { ...callOf(deployment, only), to: status.contracts.endpoint, value: feeOf(status, [only.order]) }
  },
}

const byBurnSigned: Carrier = {
  name: 'burnSigned',
  capacity: (source, rules) => compactCapacity(source, rules, false),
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

/** The orders of one call share their last ledger, their fee's collector and their submitter. */
function byBurnPacked(deployment: RouteIn, { order }: Authorization): Carrier {
  const { chainId, feeRecipient, submitter } = fieldsOf(deployment, order)
  function callOfAll({ status }: Setting, signed: readonly Authorization[]) {
    const table = [...new Set(signed.map(({ order }) => order.to))]
    const orders = concat(signed.map((each) => packBurnOrder(deployment, each, table.indexOf(each.order.to))))
    const args = [
      chainId,
      feeRecipient,
      submitter,
      concat(table),
      orders,
      { previous: toHex(0, { size: 24 }), id: zeroHash, tags: '0x' },
    ] as const
    const value = feeOf(
      status,
      signed.map(({ order }) => order),
    )
    return { address: status.contracts.endpoint, abi: minterModulesAbi, functionName: 'burnPacked', args, value } as const
  }
  return {
    name: `burnPacked ${chainId} ${feeRecipient} ${submitter}`.toLowerCase(),
    capacity: (source, rules) => compactCapacity(source, rules, Boolean(order.feeTo)),
    async wouldPass(setting, signed) {
      if (submitter !== zeroAddress && !isAddressEqual(submitter, setting.payer)) return signed.map(() => false)
      const at = { account: setting.payer, blockHash: setting.head.hash }
      const madeOf = async (length: number): Promise<number> =>
        Number((await simulateContract(setting.source.node, { ...callOfAll(setting, signed.slice(0, length)), ...at })).result)
      // The call only counts the orders that it carries out, so those that it leaves out are found by halving.
      async function between(from: number, madeBefore: number, to: number, made: number): Promise<boolean[]> {
        if (made <= madeBefore || made - madeBefore >= to - from) return Array(to - from).fill(made > madeBefore)
        const middle = (from + to) >> 1
        const madeByThen = await madeOf(middle)
        return (await Promise.all([between(from, madeBefore, middle, madeByThen), between(middle, madeByThen, to, made)])).flat()
      }
      return between(0, 0, signed.length, await madeOf(signed.length))
    },
    step(setting, signed) {
      const call = callOfAll(setting, signed)
      return { to: call.address, data: encodeFunctionData(call), value: call.value, spareGas: spareGasOfBurns }
    },
  }
}

/** The compact calls take only a key's signature of a burn in its window. */
export async function carrierOf(deployment: RouteIn, authorization: Authorization): Promise<Carrier> {
  const { order, form, from, signature } = authorization
  const fits = suitsPacking(authorization) && (form || !isFull(order)) && /^0x.{128}1[bc]$/i.test(signature)
  // SECURITY: a packed order does not name its owner, so `from` is true only if its key has signed.
  if (!fits || !(await isByKey(from, typedOrder(deployment, authorization), signature)))
    return order.submitter ? byItself : bySponsor
  return form ? byBurnPacked(deployment, authorization) : byBurnSigned
}

/** EIP-2098 keeps a signature's parity in the top bit of `s`. */
function compact(signature: Hex): Hex {
  const parity = BigInt(field(signature, 64, 1)) === 28n ? 1n << 255n : 0n
  return concat([field(signature, 0, 32), toHex(BigInt(field(signature, 32, 32)) | parity, { size: 32 })])
}

const numberIn = ({ order }: Authorization): Hex => toHex(numberOf(refOfOrder(order)), { size: 4 })
const fiveBytes = (value: number | bigint): Hex => toHex(value, { size: 5 })

/** IMinter.sol has the layout. */
const packBurn = (signed: Authorization): Hex =>
  concat([packPayment(signed.order), fiveBytes(signed.validBefore), signed.from, numberIn(signed), compact(signed.signature)])

/** IOrders.sol has the layout. */
function packBurnOrder(deployment: RouteIn, signed: Authorization, row: number): Hex {
  const { amount, fee } = fieldsOf(deployment, signed.order)
  const head = [fiveBytes(amount), toHex(row, { size: 3 }), numberIn(signed), fiveBytes(signed.validBefore), fiveBytes(fee)]
  return concat([...head, compact(signed.signature)])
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

function sponsor({ deployment, source, status, head }: Setting, signed: readonly Authorization[]) {
  const target = status.contracts.endpoint
  const orders = signed.map((each) => ({
    target,
    fee: feeOf(status, [each.order]),
    gas: Number(gasPerOrder(head)),
    data: callOf(deployment, each).data,
  }))
  const value = orders.reduce((sum, { fee }) => sum + fee, 0n)
  return { address: source.sponsor, abi: sponsorAbi, functionName: 'submit', args: [orders], value } as const
}
