import { render } from 'preact'
import { useEffect, useRef, useState } from 'preact/hooks'
import { type Site, useGovernance, useSite, useStatus } from './data.ts'
import { learnNames, shorten } from './format.ts'
import { isHash, isTransferId, linkFor, readLocation } from './links.ts'
import { SendPage } from './pages/send.tsx'
import { StatusPage } from './pages/status.tsx'
import { TransactionPage, TransferPage } from './pages/transfer.tsx'
import { TransfersPage } from './pages/transfers.tsx'
import { Announcements, Banner } from './parts/banner.tsx'
import { Icon } from './parts/icon.tsx'
import { Await, Empty, Heading } from './parts/states.tsx'
import { useWallet } from './wallet.ts'

const sections = [
  { name: 'Send', pages: ['send', 'redeem'] },
  { name: 'Transfers', pages: ['transfers', 'transfer', 'tx', 'paid'] },
  { name: 'Status', pages: ['status'] },
]

function Root() {
  return <Await live={useSite()}>{(site) => <App site={site} />}</Await>
}

function App({ site }: { site: Site }) {
  const [{ page, subject }, setLocation] = useState(readLocation)
  const main = useRef<HTMLElement>(null)
  const [status, governance, wallet] = [useStatus(), useGovernance(), useWallet()]
  learnNames(site)
  useEffect(() => {
    addEventListener('hashchange', () => {
      setLocation(readLocation())
      main.current?.focus({ preventScroll: true }) // A page load would do this for keyboards and screen readers.
      scrollTo(0, 0)
    })
  }, [])

  function content() {
    if (page === 'send' || page === 'redeem') {
      return (
        <SendPage
          key={`${page}/${subject}`}
          direction={page === 'send' ? 'deposits' : 'payouts'}
          site={site}
          resumed={subject}
          wallet={wallet}
          status={status.data}
        />
      )
    }
    if (page === 'status') return <StatusPage site={site} status={status} governance={governance} />
    if (page === 'transfers') return <TransfersPage key={subject} search={subject} />
    if (page === 'transfer' && isTransferId(subject)) return <TransferPage id={subject} />
    if ((page === 'tx' || page === 'paid') && isHash(subject))
      return <TransactionPage key={subject} hash={subject} repeat={page === 'paid'} />
    return (
      <>
        <Heading title="No such page" />
        <Empty title="This link leads nowhere">It may have been cut short. Try the search box.</Empty>
      </>
    )
  }

  return (
    <>
      <button type="button" class="skip" onClick={() => main.current?.focus()}>
        Skip to content
      </button>
      <Banner status={status} />
      <header class="top">
        <a class="brand" href="#/send">
          <img src="icon.svg" alt="" width="30" height="30" /> Trestle
        </a>
        <nav aria-label="Main">
          {sections.map(({ name, pages }) => (
            <a key={name} href={`#/${pages[0]}`} aria-current={pages.includes(page) ? 'page' : undefined}>
              {name}
            </a>
          ))}
        </nav>
        <Search />
        {wallet.connection && (
          <a class="account" href={linkFor(wallet.connection.address)} title={`Your transfers, from ${wallet.connection.name}`}>
            <Icon name="wallet" /> {shorten(wallet.connection.address)}
          </a>
        )}
      </header>
      <main ref={main} tabIndex={-1}>
        <Announcements status={status.data} governance={page === 'status' ? undefined : governance.data} />
        {content()}
      </main>
      <footer>
        This site holds no keys, and transfers finish without it. <a href={`${site.api[0]}/openapi.json`}>API</a>
      </footer>
    </>
  )
}

function Search() {
  function search(event: SubmitEvent) {
    event.preventDefault()
    const form = event.currentTarget as HTMLFormElement
    location.hash = linkFor(String(new FormData(form).get('text')))
    form.reset()
  }
  return (
    <search>
      <form onSubmit={search}>
        <Icon name="search" />
        <input
          type="search"
          name="text"
          aria-label="Find a transfer"
          placeholder="Reference, address, transaction or ID"
          maxLength={256}
          autocomplete="off"
          autocapitalize="off"
          spellcheck={false}
        />
      </form>
    </search>
  )
}

render(<Root />, document.getElementById('app') as HTMLElement)
