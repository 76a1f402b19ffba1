import type { Direction } from '@trestle/sdk'
import { useDeployment } from '../data.ts'
import { formLink, searchLink } from '../links.ts'
import { SendForm } from '../parts/send-form.tsx'
import { Await, Empty, Heading } from '../parts/states.tsx'
import { TransferList } from '../parts/transfer-list.tsx'
import type { Wallet } from '../wallet.ts'
import { useTransfers } from './transfers.tsx'

const wording = {
  deposits: { tab: 'Send', title: 'Send money', blurb: 'Lock dollars on Ashgrove, and as many backed tokens arrive on Brindle.' },
  payouts: {
    tab: 'Redeem',
    title: 'Redeem tokens',
    blurb: 'Hand in backed tokens on Brindle, and as many dollars arrive on Ashgrove.',
  },
}

export function SendPage({ direction, wallet, paused }: { direction: Direction; wallet: Wallet; paused: boolean }) {
  const deployment = useDeployment()
  return (
    <>
      <Heading title={wording[direction].title}>{wording[direction].blurb}</Heading>
      <div class="columns">
        <div class="card">
          <nav class="tabs" aria-label="Direction">
            {(['deposits', 'payouts'] as const).map((each) => (
              <a key={each} href={formLink(each)} aria-current={each === direction ? 'page' : undefined}>
                {wording[each].tab}
              </a>
            ))}
          </nav>
          <Await live={deployment}>
            {(data) => <SendForm direction={direction} deployment={data} wallet={wallet} paused={paused} />}
          </Await>
        </div>
        {wallet.connection ? <Recent address={wallet.connection.address} /> : <HowItWorks />}
      </div>
    </>
  )
}

function Recent({ address }: { address: string }) {
  return (
    <section class="card" aria-labelledby="recent">
      <div class="card-head">
        <h2 id="recent">Your transfers</h2>
        <a href={searchLink(address)}>See all</a>
      </div>
      <Await live={useTransfers(address, 6)}>
        {({ transfers }) =>
          transfers.length > 0 ? (
            <TransferList transfers={transfers} />
          ) : (
            <Empty title="Nothing yet" icon="forward">
              What you send and receive will appear here.
            </Empty>
          )
        }
      </Await>
    </section>
  )
}

const promises = [
  ['One for one', 'Every token on Brindle is backed by a dollar locked on Ashgrove. The status page shows the books, live.'],
  ['Paid once', 'The ledger takes each of your references once, so trying again is always safe.'],
  ['Never a mystery', 'Follow each step as it happens. If a transfer waits, its page says for what.'],
  ['Delivered or refunded', 'A deposit that cannot be delivered goes back to its sender.'],
]

function HowItWorks() {
  return (
    <section class="promises" aria-label="How it works">
      {promises.map(([title, text]) => (
        <div key={title}>
          <h2>{title}</h2>
          <p>{text}</p>
        </div>
      ))}
    </section>
  )
}
