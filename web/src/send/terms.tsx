import { type Direction, describe, RefusedError, type Schemas, shareOf } from '@trestle/sdk'
import { formatEther } from 'viem'
import type { Live } from '../data.ts'
import { dollars, duration, percentOf } from '../format.ts'
import { Fact, Notice } from '../parts/states.tsx'

/** A quote, as the form shows it. */
export function Terms({
  terms: { data, error },
  direction,
  amount,
  isSponsored,
}: {
  terms: Live<Schemas['Quote']>
  direction: Direction
  amount?: string
  isSponsored: boolean
}) {
  const unknown = error === undefined ? '…' : 'Not known'
  const ratio = direction === 'payouts' ? data?.ratio : undefined
  const isMoving = error === undefined && !data?.as_of.behind && data?.health !== 'stalled' && data?.health !== 'paused'
  const wait = isMoving && data?.wait_s !== undefined ? `About ${duration(data.wait_s)}` : 'Cannot be foreseen'
  const fee = data?.fee_wei === '0' ? 'None, besides gas' : `${formatEther(BigInt(data?.fee_wei ?? 0))} coin, and gas`
  return (
    <>
      <dl class="facts terms">
        <Fact label="Takes">{data ? wait : unknown}</Fact>
        <Fact label="Waits for">
          {data
            ? `${data.finality_tag ? `A ${data.finality_tag} block` : `${data.confirmations} blocks`} and ${data.signatures} signatures`
            : unknown}
        </Fact>
        <Fact label="Fee">{isSponsored ? 'Paid by the sponsor' : data ? fee : unknown}</Fact>
      </dl>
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
