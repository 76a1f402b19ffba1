Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestRedirectedAlertIsNotTakenForDelivered|TestAlertThatIsStillFiringOutlastsAnOutageOfTheWebhook|TestAlertThatTheWebhookRefusesHoldsUpNoOther)$'

# Alerts were lost to a redirect or a full queue

**How it showed.** A webhook that answered 302 was followed with a GET, whose 200 counted as delivery. With 1,000 posts unsent, a
new `not_paused` was dropped for good. And one alert that the receiver always refused held up all later ones.

**Cause.** The default HTTP client follows redirects, and the queue was first in, first out, with a fixed limit.

**Fix.** No redirect is followed. The queue keeps each alert's last beginning and last end, and only alerts that began and ended
unheard make way for others. An alert that gets a 4xx other than 429, or a 500, is passed over until the next attempt. Sending every
failed post to the back was tried first, and made `TestProgramPausesAThiefAndSaysSo` hear of the incident last.

**Test.** Each test fails when its part of the fix is undone.

**Cost.** A webhook behind a 307 or 308 has to be given by its final address. After such a refusal, different alerts can arrive out of order.

**Tried against it.** Five kinds of redirect, a flapping alert, 1,000 different ones, and the end of an alert whose beginning the
receiver had heard.
A second reading ran the tests, and found nothing.
