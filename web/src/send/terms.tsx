import { type Direction, describe, type FastQuote, type Quote, RefusedError, shareOf } from '@trestle/sdk'
import { formatEther } from 'viem'
import type { Live } from '../data.ts'
import { dollars, duration, ledgerNames, percentOf } from '../format.ts'
import { Fact, Notice } from '../parts/states.tsx'
import { type Charge, type FeeRate, isFree, withFee } from './fee.ts'

function awaited({ finality_tag: tag, confirmations, signatures, fast, onward }: Quote): string {
  const own = `${tag ? `A ${tag} block` : `${confirmations} blocks`} and ${signatures} signatures`
  if (onward) return `${own}, then ${awaited(onward).toLowerCase()}`
  return fast ? `A filler, or ${own.toLowerCase()}` : own
}

const recordOf = ({ lately_offered: offered, lately_filled: filled }: FastQuote): string =>
  offered === 0 ? 'Fillers have had no deposit like this lately.' : `Fillers paid ${filled} of the last ${offered} like this.`

function feeOfSponsor(rate: FeeRate, { fee }: Charge): string {
  if (isFree(rate)) return 'Paid by the sponsor'
  return `${fee ? dollars(fee) : `${dollars(rate.fixed)} and ${rate.share_bps / 100}%`}, with no gas`
}

/** A quote, as the form shows it. */
export function Terms({
  terms: { data, error },
  direction,
  amount,
  sponsor,
  charge,
}: {
  terms: Live<Quote>
  direction: Direction
  amount?: string
  /** The rate of the sponsor that is to send it. */
  sponsor?: FeeRate
  charge: Charge
}) {
  const unknown = error === undefined ? '…' : 'Not known'
  const ratio = direction === 'payouts' ? data?.ratio : undefined
  const isMoving = error === undefined && !data?.as_of.behind && data?.health !== 'stalled' && data?.health !== 'paused'
  const legs = data?.onward ? [data, data.onward] : [data?.fast ?? data]
  const seconds = legs.reduce((sum, leg) => sum + (leg?.wait_s ?? Number.NaN), 0)
  const wait = isMoving && !Number.isNaN(seconds) ? `About ${duration(seconds)}` : 'Cannot be foreseen'
  const fee = data?.fee_wei === '0' ? 'None, besides gas' : `${formatEther(BigInt(data?.fee_wei ?? 0))} coin, and gas`
  return (
    <>
      <dl class="facts terms">
        <Fact label="Takes">{data ? wait : unknown}</Fact>
        <Fact label="Waits for">{data ? awaited(data) : unknown}</Fact>
        {data?.fast && amount && <Fact label="Filler's fee">{dollars(data.fast.fee)}</Fact>}
        <Fact label={data?.fast ? "Bridge's fee" : 'Fee'}>{sponsor ? feeOfSponsor(sponsor, charge) : data ? fee : unknown}</Fact>
        {amount && charge.fee && <Fact label="You pay">{dollars(withFee(amount, charge.fee))}</Fact>}
      </dl>
      {data?.fast && amount && (
        <Notice tone="busy">
          {recordOf(data.fast)} If none pays this one, all {dollars(amount)} arrives
          {data.wait_s === undefined ? ' at the usual time' : ` in about ${duration(data.wait_s)}`}.
        </Notice>
      )}
      {data?.onward && (
        <Notice tone="busy">
          It goes through {ledgerNames.ashgrove}. If it cannot go on within an hour, your account gets the dollars there.
        </Notice>
      )}
      {ratio && amount && (
        <Notice tone="warn">
          You hand in {dollars(amount)}, and <strong>the recipient gets {dollars(shareOf(amount, ratio))}</strong>, because the
          wind-down pays {percentOf(ratio)}.
        </Notice>
      )}
      {error !== undefined && !(error instanceof RefusedError) && (
        <Notice tone="warn">There is no fresh quote. {describe(error)}</Notice>
      )}
      {data && data.wait_s === undefined && data.reason && data.reason !== 'signers' && !data.paused && !data.closed && (
        <Notice tone="warn">{data.explanation}</Notice>
      )}
      {amount && data?.fits === false && data.cap_wait_s > 0 && (
        <Notice tone="warn">The bridge is near its cap, so this may wait about {duration(data.cap_wait_s)} for room.</Notice>
      )}
    </>
  )
}
