import type { Direction, Schemas } from '@trestle/sdk'
import type { Address } from 'viem'
import type { Site } from '../data.ts'
import { useTransfers } from '../explorer/query.ts'
import { TransferTable } from '../explorer/table.tsx'
import { destinationName, ledgerNames, percentOf, routes, sourceName, tokenNames } from '../format.ts'
import { searchLink } from '../links.ts'
import { Await, Empty, Heading, UpTo } from '../parts/states.tsx'
import { SendForm } from '../send/form.tsx'
import type { Wallet } from '../wallet.ts'

const wording = {
  deposits: { title: 'Send money', verb: 'Lock' },
  payouts: { title: 'Redeem tokens', verb: 'Hand in' },
}

type Props = { direction: Direction; site: Site; resumed: string; amount?: string; wallet: Wallet; status?: Schemas['Status'] }

export function SendPage({ direction, site, resumed, amount, wallet, status }: Props) {
  const [{ title, verb }, { from, to }] = [wording[direction], routes[direction]]
  const isClosed = status?.winding_down && direction === 'deposits'
  const pause = status?.paused ? 'The bridge is paused' : undefined
  const share = status?.ratio ? `${percentOf(status.ratio)} as many` : 'as many'
  const blurb = isClosed
    ? 'Deposits are closed for good.'
    : `${verb} ${tokenNames[from]} on ${sourceName(direction)}, and ${share} ${tokenNames[to]} arrive on ${destinationName(direction)}.`
  return (
    <>
      {site.network.routes.length > 1 && !status?.winding_down ? (
        <Heading title={wording.deposits.title}>Move dollars between any two ledgers, one for one.</Heading>
      ) : (
        <Heading title={title}>{blurb}</Heading>
      )}
      <div class="columns">
        <div class="card">
          <SendForm
            direction={direction}
            site={site}
            resumed={resumed}
            amount={amount}
            wallet={wallet}
            closure={isClosed ? 'Deposits are closed' : pause}
          />
        </div>
        {wallet.connection ? <Recent address={wallet.connection.address} /> : !status?.winding_down && <HowItWorks />}
      </div>
    </>
  )
}

function Recent({ address }: { address: Address }) {
  return (
    <section class="card" aria-labelledby="recent">
      <div class="card-head">
        <h2 id="recent">Your transfers</h2>
        <a href={searchLink(address)}>See all</a>
      </div>
      <Await live={useTransfers({ address, limit: 6 })}>
        {({ transfers, as_of }) =>
          transfers.length > 0 ? (
            <TransferTable transfers={transfers} account={address} />
          ) : (
            <Empty title="Nothing yet" icon="forward">
              There are none <UpTo asOf={as_of} />. What you send and receive will appear here.
            </Empty>
          )
        }
      </Await>
    </section>
  )
}

const promises = () => [
  [
    'One for one',
    `Every token on ${ledgerNames.brindle} is backed by a dollar locked on ${ledgerNames.ashgrove}. The status page shows the books, live.`,
  ],
  [
    'Paid once',
    'If you try again here with the same account and reference, this page finds the earlier payment and does not repeat it.',
  ],
  ['Never a mystery', 'Follow each step as it happens. If a transfer waits, its page says for what.'],
  ['Delivered or refunded', 'A deposit that cannot be delivered goes back to its sender.'],
]

function HowItWorks() {
  return (
    <section class="promises" aria-label="How it works">
      {promises().map(([title, text]) => (
        <div key={title}>
          <h2>{title}</h2>
          <p>{text}</p>
        </div>
      ))}
    </section>
  )
}
