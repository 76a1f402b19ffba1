Status: fixed
Test: go test ./internal/monitor -count 1 -run '^(TestRedirectedAlertIsNotTakenForDelivered|TestAlertThatIsStillFiringOutlastsAnOutageOfTheWebhook|TestAlertThatTheWebhookRefusesHoldsUpNoOther)$'

# Alerts were lost to a redirect or a full queue

**How it showed.** A webhook that answered 302 was followed with a GET, whose 200 counted as delivery. With 1,000 posts unsent, a
new `not_paused` was dropped for good. And one alert that the receiver always refused held up all later ones.

**Cause.** The default HTTP client follows redirects, and the queue was first in, first out, with a fixed limit.

**Fix.** No redirect is followed. The queue keeps each alert's last beginning and last end, and only alerts that began and ended
unheard make way for others. A failed post goes to the back.

**Test.** Each test fails when its part of the fix is undone.

**Cost.** A webhook behind a 307 or 308 has to be given by its final address. After a failure, different alerts can arrive out of
order.

**Tried against it.** Five kinds of redirect, a flapping alert, 1,000 different ones, and the end of an alert whose beginning the
receiver had heard.
