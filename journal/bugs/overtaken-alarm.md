# An alarm that a later wave overtook was never heard

A daemon dropped every wave older than the newest that it had answered, as when an observer's Beat passed a lost Decision. Nothing repeats an alarm, so its members
came only after the version, and the repair sat out the alarm's limit. The alarm is now taken before that test. `AnAlarmThatALaterWaveHasOvertakenIsStillHeard` fails without the fix.
